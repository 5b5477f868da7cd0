apiVersion: v2
name: vouch
description: Vouch's servers and gateways, and a collector on each node
version: 0.0.0 # packaging/release sets both
appVersion: 0.0.0
