# One budget for each request
