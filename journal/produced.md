# What was produced
