"""The lab's job at full size, on shards that are generated on demand."""
