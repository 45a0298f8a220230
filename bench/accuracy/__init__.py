"""The accuracy matrix: default training against synchronous training."""
