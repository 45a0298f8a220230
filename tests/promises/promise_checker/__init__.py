"""A black-box checker, written from the documents. Only `local` needs more than the standard library."""
