import { pages, start } from './shell.js';

start(pages);
