# Bursts and backfill
