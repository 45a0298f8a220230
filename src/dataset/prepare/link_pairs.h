// The pairs of link prediction, adjusted so that neither their order nor their copies reveal a label.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "dataset/prepare/link_grouper.h"
#include "dataset/prepare/link_input.h"
#include "dataset/prepare/link_layout.h"
#include "dataset/prepare/pair_input.h"

namespace halograph {

// By Split.
template <typename T>
using SplitArray = std::array<T, 4>;

class LinkPairs {
 public:
  // `options` and `workspace` must outlive the object.
  LinkPairs(const LinkInput& input, uint32_t node_count, bool is_undirected, const PrepareOptions& options,
            ImportFindings& findings, Workspace& workspace);

  const PairInput& get_input() const { return input_; }
  bool is_link(uint64_t row) const { return link_rows_.contains_row(row); }
  bool has_links() const { return has_links_; }

  // Whether write_rows draws the direction of a pair that is listed in one.
  bool draws_directions(bool is_graph_symmetric) const { return is_undirected_ || is_graph_symmetric; }

  // Must precede each pass of resolve_group over all pairs.
  void begin_pass();

  // `pairs` are all that join the same two nodes. Returns whether one is a link whose metrics count. Throws
  // kInvalidArgument if a link is in two splits. Thread-safe.
  bool resolve_group(std::span<const LinkRecord> pairs);

  // One per link, in a validation or test split without negatives.
  SplitArray<uint64_t> count_required_negatives() const;

  // Of the links in each split, or 1 without sample weights.
  SplitArray<float> compute_mean_link_weights() const;

  // Follows the last pass, and returns the number of rows. `is_graph_symmetric` concerns the graph without
  // the negatives and the held-out links.
  uint64_t write_rows(const LinkWriter& writer, bool is_graph_symmetric, std::vector<std::string>& notes);

 private:
  // A row of a negative, and one of a link.
  using ConflictRows = std::array<uint64_t, 2>;
  static constexpr ConflictRows kNoConflict = {UINT64_MAX, UINT64_MAX};

  size_t get_direction(const LinkRecord& pair) const { return !is_undirected_ && pair.is_descending ? 1 : 0; }
  size_t get_label(const LinkRecord& pair) const { return link_rows_.contains_row(pair.row) ? 1 : 0; }
  Split& get_split(const LinkRecord& pair) { return input_.targets.splits[pair.row]; }
  void omit_repetitions(std::span<const LinkRecord> pairs);
  void check_labels_and_splits(std::span<const LinkRecord> pairs);
  bool has_balanced_directions() const;
  void exclude_from_split(const LinkRecord& pair, std::atomic<uint64_t>& count);

  const PrepareOptions& options_;
  Workspace& workspace_;
  const LinkInput link_input_;
  const bool is_undirected_;
  PairInput input_;
  const RowSelection link_rows_;
  RowSelection omitted_rows_;
  // Their direction is drawn if the graph has none.
  RowSelection reoriented_rows_;
  SplitArray<bool> has_negatives_{};
  // Without held-out pairs, a model's metrics cover the training split.
  Split first_evaluated_split_ = Split::kValidation;
  std::atomic<bool> has_links_ = false;
  std::atomic<uint64_t> excluded_copy_count_ = 0;
  std::atomic<uint64_t> excluded_self_loop_count_ = 0;

  // Guards the count and the first example of the links that also occur with label 0.
  std::mutex conflict_mutex_;
  uint64_t conflict_count_ = 0;
  ConflictRows conflict_rows_ = kNoConflict;
};

}  // namespace halograph
