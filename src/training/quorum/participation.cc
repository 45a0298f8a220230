#include "training/quorum/participation.h"

#include <cmath>

namespace halograph {
namespace {

void validate_entry(const PartitionEntry& entry, Step step, QuorumShape shape) {
  Step min_step = std::max<Step>(step - shape.get_max_lag(), 0);
  for (const JoinedPass& pass : entry.passes) {
    if (pass.step < min_step || pass.step > step || pass.phases.is_empty() ||
        std::cmp_greater(std::bit_width(pass.phases.get_bits()), shape.phase_count)) {
      throw_error(
          ErrorCode::kCorruption,
          "the participation record of step={} has a pass of partition={} with step={} and phases={:#x}",
          step, pass.partition, pass.step, pass.phases.get_bits());
    }
    min_step = pass.step + 1;
  }
}

}  // namespace

uint8_t encode_delay(double step_count) {
  return static_cast<uint8_t>(std::min<double>(std::ceil(2 * step_count), UINT8_MAX));
}

void append_partition_entry(const PartitionEntry& entry, Step step, Bytes& record) {
  ByteWriter writer(record);
  writer.write_varint(entry.partition);
  writer.write_varint(2 * entry.passes.size() + (entry.delay > 0 ? 1 : 0));
  if (entry.delay > 0) {
    writer.write_value(entry.delay);
  }
  for (const JoinedPass& pass : entry.passes) {
    writer.write_value(static_cast<uint8_t>(step - pass.step));
    writer.write_varint(pass.phases.get_bits());
  }
}

std::vector<PartitionEntry> parse_partition_entries(ByteView record, Step step) {
  std::vector<PartitionEntry> entries;
  for (ByteReader reader(record, "participation record"); reader.get_remaining_size() > 0;) {
    PartitionEntry& entry = entries.emplace_back();
    entry.partition = reader.read_varint();
    const uint64_t count_and_flag = reader.read_varint();
    entry.delay = count_and_flag % 2 == 1 ? reader.read_value<uint8_t>() : 0;
    while (entry.passes.size() < count_and_flag / 2) {
      entry.passes.push_back(
          {entry.partition, step - reader.read_value<uint8_t>(), PhaseSet(reader.read_varint())});
    }
  }
  return entries;
}

bool is_partition_late(ByteView record, Step step, PartitionId partition) {
  return std::ranges::any_of(parse_partition_entries(record, step), [&](const PartitionEntry& entry) {
    return entry.partition == partition && entry.is_late(step);
  });
}

Participation parse_participation(ByteView record, Step step, QuorumShape shape) {
  const std::vector<PartitionEntry> entries = parse_partition_entries(record, step);
  Participation participation = {step};
  auto entry = entries.begin();
  for (PartitionId partition = 0; partition < shape.partition_count; ++partition) {
    const JoinedPass scheduled_pass = shape.make_scheduled_pass(partition, step);
    if (entry == entries.end() || entry->partition != partition) {
      participation.passes.push_back(scheduled_pass);
      continue;
    }
    validate_entry(*entry, step, shape);
    participation.passes.insert(participation.passes.end(), entry->passes.begin(), entry->passes.end());
    if (entry->is_late(step)) {
      participation.late_partitions.push_back(partition);
    }
    if (entry->delay > 0) {
      participation.delays[partition] = entry->delay;
    }
    if (entry->passes != std::vector{scheduled_pass}) {
      append_partition_entry({.partition = partition, .passes = entry->passes}, step, participation.record);
    }
    ++entry;
  }
  if (entry != entries.end()) {
    throw_error(ErrorCode::kCorruption,
                "the participation record of step={} has partition={}, expected ascending ones below {}",
                step, entry->partition, shape.partition_count);
  }
  return participation;
}

}  // namespace halograph
