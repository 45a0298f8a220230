"""One module per group of promises. Each reads an Evidence and adds to a Report."""
