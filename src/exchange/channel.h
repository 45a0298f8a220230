// The two ends of one layer's rows in one direction, for all neighbors of a partition.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/large_vector.h"
#include "exchange/halo_layout.h"
#include "exchange/row_codec.h"
#include "exchange/slot_rows.h"

namespace halograph {

// What a pass sends. Both ends derive it from the job and the step.
struct PassPlan {
  Step step = 0;
  // Whether the sent rows are used in the step that computes them, as in fresh and start-up passes.
  bool is_immediate = true;
  PhaseSet phases;
  uint32_t wire_bits = 32;
};

// Encodes rows against its copy of each receiver's cache. `groups` must outlive it.
class RowSender {
 public:
  RowSender(const SlotGroups& groups, RowFormat format, SlotMask mask = {});

  // plan.wire_bits has the same stored format as the constructor's.
  void start_pass(const PassPlan& plan);

  // Ascending, and neither empty nor adjacent.
  std::span<const RowRange> get_sent_slots() const { return sent_slots_; }

  // Covers each of get_sent_slots() once per pass, and one range of them per call. Calls for different slots
  // may run concurrently.
  void encode_slots(const RowTile& tile, std::span<const SlotEntry> entries);

  size_t count_sent_rows(uint32_t neighbor) const { return groups_.count_neighbor_slots(phases_, neighbor); }

  // An upper bound of what write_section appends.
  size_t get_max_section_bytes(uint32_t neighbor) const;

  // Appends this pass's rows for `neighbor`, or nothing if it has none.
  void write_section(uint32_t neighbor, Bytes& frame) const;

  // Follows the pass's last write_section.
  void discard_wire_rows() { discard_contents(wire_rows_); }

  SlotRows& get_references() { return references_; }

 private:
  // The number of slots before `sent_slot` that this pass does not send, and that have no wire row.
  SlotId count_unsent_slots(SlotId sent_slot) const;

  const SlotGroups& groups_;
  RowFormat format_;
  SlotMask mask_;
  SlotRows references_;
  PhaseSet phases_;
  std::vector<RowRange> sent_slots_;
  LargeVector<std::byte> wire_rows_;
  LargeVector<ScaleCode> scales_;
};

// Holds the latest rows that arrived, with the step at which their sender computed them.
class RowCache {
 public:
  RowCache(const SlotGroups& groups, RowFormat format, SlotMask mask = {});

  bool is_slot_refreshed(SlotId slot) const { return mask_.empty() || mask_[slot] != 0; }

  const SlotGroups& get_groups() const { return groups_; }
  const SlotRows& get_rows() const { return rows_; }
  SlotRows& get_rows() { return rows_; }

  // Applies what write_section wrote under `plan`, and stamps the rows with `version`. Calls for different
  // neighbors may run concurrently.
  void apply_section(uint32_t neighbor, const PassPlan& plan, Step version, ByteReader& reader);

  // Empty if the group has no slots.
  std::optional<Step> get_version(uint32_t phase, uint32_t neighbor) const;

  // The largest age of a row when it is used in `step`; 0 without rows.
  int64_t get_max_age(Step step) const;

  // An upper bound of what save_state writes.
  size_t get_max_state_bytes() const { return view_bytes(versions_).size() + rows_.get_bytes().size() + 16; }
  void save_state(ByteWriter& writer) const;
  void restore_state(ByteReader& reader);

 private:
  const SlotGroups& groups_;
  RowFormat format_;
  SlotMask mask_;
  SlotRows rows_;
  std::vector<Step> versions_;  // by group
};

struct Channel {
  std::string name;  // such as "embeddings-0"
  RowSender sender;
  RowCache cache;
};

}  // namespace halograph
