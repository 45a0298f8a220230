"""Accuracy and speed of the layer types."""
