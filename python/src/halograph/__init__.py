"""Python client of Halograph."""
