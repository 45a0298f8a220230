"""The main benchmark: one training job and its baselines on bandwidth-capped network namespaces."""
