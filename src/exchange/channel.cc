#include "exchange/channel.h"

#include <algorithm>
#include <limits>

namespace halograph {
namespace {

// The version of a group before its first frame. It is older than any bound allows.
constexpr Step kNoVersion = std::numeric_limits<int32_t>::min();

}  // namespace

RowSender::RowSender(const SlotGroups& groups, RowFormat format, SlotMask mask)
    : groups_(groups), format_(format), mask_(mask), references_(groups, format, mask) {}

void RowSender::start_pass(const PassPlan& plan) {
  format_.wire_bits = plan.wire_bits;
  phases_ = plan.phases;
  sent_slots_.clear();
  size_t slot_count = 0;
  for (const uint32_t phase : plan.phases) {
    const RowRange slots = groups_.get_phase_slots({phase, phase + 1});
    slot_count += slots.get_row_count();
    if (!sent_slots_.empty() && sent_slots_.back().end == slots.begin) {
      sent_slots_.back().end = slots.end;
    } else if (slots.get_row_count() > 0) {
      sent_slots_.push_back(slots);
    }
  }
  const size_t byte_count = slot_count * format_.get_wire_bytes();
  scales_.resize(slot_count);
  // The first pass of a stale exchange sends many times more than the others.
  if (wire_rows_.capacity() > 4 * byte_count || wire_rows_.capacity() < byte_count) {
    wire_rows_ = LargeVector<std::byte>(byte_count);
  }
  wire_rows_.resize(byte_count);
}

SlotId RowSender::count_unsent_slots(SlotId sent_slot) const {
  SlotId earlier_slot_count = 0;
  for (const RowRange slots : sent_slots_) {
    if (sent_slot >= slots.begin && sent_slot < slots.end) {
      return slots.begin - earlier_slot_count;
    }
    earlier_slot_count += slots.get_row_count();
  }
  throw_error(ErrorCode::kInternal, "slot={} is not sent in this pass", sent_slot);
}

void RowSender::encode_slots(const RowTile& tile, std::span<const SlotEntry> entries) {
  thread_local std::vector<SlotEntry> sent_entries;
  if (!mask_.empty()) {
    sent_entries.resize(entries.size());
    size_t sent_count = 0;
    for (const SlotEntry entry : entries) {
      sent_entries[sent_count] = entry;
      sent_count += mask_[entry.slot] != 0 ? 1 : 0;
    }
    entries = std::span(sent_entries).first(sent_count);
  }
  if (!entries.empty()) {
    encode_rows(format_, tile, entries,
                {references_.get_row(0), count_unsent_slots(entries.front().slot), wire_rows_.data(),
                 scales_.data()});
  }
}

size_t RowSender::get_max_section_bytes(uint32_t neighbor) const {
  return count_sent_rows(neighbor) * (format_.get_wire_bytes() + sizeof(ScaleCode)) +
         phases_.get_phase_count();
}

void RowSender::write_section(uint32_t neighbor, Bytes& frame) const {
  thread_local std::vector<ScaleCode> scales;
  for (const uint32_t phase : phases_) {
    const RowRange slots = groups_.get_group_slots(phase, neighbor);
    if (slots.get_row_count() == 0) {
      continue;
    }
    const SlotId unsent_count = count_unsent_slots(slots.begin);
    const size_t row_bytes = format_.get_wire_bytes();
    if (format_.is_delta_coded()) {
      scales.clear();
      visit_slot_runs(mask_, slots, [&](RowRange run) {
        scales.insert(scales.end(), scales_.data() + (run.begin - unsent_count),
                      scales_.data() + (run.end - unsent_count));
      });
      write_scales(scales, frame);
    }
    visit_slot_runs(mask_, slots, [&](RowRange run) {
      frame.append(
          view_bytes(std::span(wire_rows_)
                         .subspan((run.begin - unsent_count) * row_bytes, run.get_row_count() * row_bytes)));
    });
  }
}

RowCache::RowCache(const SlotGroups& groups, RowFormat format, SlotMask mask)
    : groups_(groups),
      format_(format),
      mask_(mask),
      rows_(groups, format, mask),
      versions_(groups.offsets.size() - 1, kNoVersion) {}

void RowCache::apply_section(uint32_t neighbor, const PassPlan& plan, Step version, ByteReader& reader) {
  const RowFormat format = {format_.width, plan.wire_bits};
  thread_local std::vector<ScaleCode> scales;
  for (const uint32_t phase : plan.phases) {
    const RowRange slots = groups_.get_group_slots(phase, neighbor);
    if (slots.get_row_count() == 0) {
      continue;
    }
    scales.resize(
        slots.get_row_count() -
        (mask_.empty() ? 0 : std::ranges::count(mask_.subspan(slots.begin, slots.get_row_count()), 0)));
    if (format.is_delta_coded()) {
      read_scales(reader, scales);
    }
    const ScaleCode* run_scales = scales.data();
    visit_slot_runs(mask_, slots, [&](RowRange run) {
      const ByteView wire = reader.read_bytes(run.get_row_count() * format.get_wire_bytes());
      decode_rows(format, reinterpret_cast<const std::byte*>(wire.data()), run_scales, run.get_row_count(),
                  rows_.get_row(run.begin));
      run_scales += run.get_row_count();
    });
    versions_[groups_.get_group_index(phase, neighbor)] = version;
  }
}

std::optional<Step> RowCache::get_version(uint32_t phase, uint32_t neighbor) const {
  if (groups_.get_group_slots(phase, neighbor).get_row_count() == 0) {
    return std::nullopt;
  }
  return versions_[groups_.get_group_index(phase, neighbor)];
}

int64_t RowCache::get_max_age(Step step) const {
  Step oldest_version = step;
  for (size_t group = 0; group < versions_.size(); ++group) {
    const bool has_slots = groups_.offsets[group] < groups_.offsets[group + 1];
    oldest_version = std::min(oldest_version, has_slots ? versions_[group] : step);
  }
  return step - oldest_version;
}

void RowCache::save_state(ByteWriter& writer) const {
  writer.write_sized(versions_);
  const RowRange slots = {0, groups_.get_slot_count()};
  writer.write_varint((slots.end - std::ranges::count(mask_, 0)) * format_.get_stored_bytes());
  visit_slot_runs(mask_, slots, [&](RowRange run) { writer.write_bytes(rows_.view_slots(run)); });
}

void RowCache::restore_state(ByteReader& reader) {
  reader.read_sized_into(std::span(versions_));
  ByteReader row_reader(reader.read_sized(), "rows of a cache state");
  visit_slot_runs(mask_, {0, groups_.get_slot_count()}, [&](RowRange run) {
    const ByteView bytes = row_reader.read_bytes(run.get_row_count() * format_.get_stored_bytes());
    bytes.copy(reinterpret_cast<char*>(rows_.get_row(run.begin)), bytes.size());
  });
  row_reader.expect_end();
  if (std::ranges::any_of(versions_, [](Step version) { return version < kNoVersion; })) {
    throw_error(ErrorCode::kCorruption, "cache state has a version below {}", kNoVersion);
  }
}

}  // namespace halograph
