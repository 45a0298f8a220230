#include "dataset/prepare/link_pairs.h"

#include <cmath>

#include "common/random.h"

namespace halograph {
namespace {

// A key of the random numbers.
constexpr uint8_t kOrientationStream = 1;

}  // namespace

LinkPairs::LinkPairs(const LinkInput& input, uint32_t node_count, bool is_undirected,
                     const PrepareOptions& options, ImportFindings& findings, Workspace& workspace)
    : options_(options),
      workspace_(workspace),
      link_input_(input),
      is_undirected_(is_undirected),
      input_(input.directory, node_count, options, findings, workspace),
      link_rows_(select_links(input_.targets.labels, workspace)),
      omitted_rows_(input_.endpoints.get_edge_count()),
      reoriented_rows_(input_.endpoints.get_edge_count()) {
  const LargeVector<Split>& splits = input_.targets.splits;
  bool has_held_out_pairs = false;
  for (uint64_t row = 0; row < splits.size(); ++row) {
    has_negatives_[static_cast<size_t>(splits[row])] |= !link_rows_.contains_row(row);
    has_held_out_pairs |= splits[row] > Split::kTrain;
  }
  if (options.model_pair_feature_count && !has_held_out_pairs) {
    first_evaluated_split_ = Split::kTrain;
  }
}

void LinkPairs::begin_pass() {
  const std::scoped_lock lock(conflict_mutex_);
  conflict_count_ = 0;
  conflict_rows_ = kNoConflict;
}

// The first edge of each direction becomes a link, unless it is a self-loop.
void LinkPairs::omit_repetitions(std::span<const LinkRecord> pairs) {
  std::array<bool, 2> has_link{};
  for (const LinkRecord& pair : pairs) {
    if (pair.lower_node == pair.upper_node || std::exchange(has_link[get_direction(pair)], true)) {
      omitted_rows_.add_row(pair.row);
      get_split(pair) = Split::kNone;
    }
  }
}

void LinkPairs::check_labels_and_splits(std::span<const LinkRecord> pairs) {
  // By direction.
  std::array<ConflictRows, 2> first_rows = {kNoConflict, kNoConflict};
  for (const LinkRecord& pair : pairs) {
    if (get_split(pair) == Split::kNone) {
      continue;
    }
    uint64_t& first_row = first_rows[get_direction(pair)][get_label(pair)];
    first_row = std::min<uint64_t>(first_row, pair.row);
    if (get_label(pair) == 1 && input_.targets.splits[first_row] != get_split(pair)) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: the splits overlap: pairs {} and {} (from 0) are the same {}link, but in different splits",
          input_.source_name, first_row, uint64_t{pair.row}, is_undirected_ ? "undirected " : "");
    }
  }
  for (const ConflictRows& rows : first_rows) {
    if (std::ranges::max(rows) != UINT64_MAX) {
      const std::scoped_lock lock(conflict_mutex_);
      ++conflict_count_;
      conflict_rows_ = std::min(conflict_rows_, rows);
    }
  }
}

void LinkPairs::exclude_from_split(const LinkRecord& pair, std::atomic<uint64_t>& count) {
  get_split(pair) = Split::kNone;
  ++count;
}

bool LinkPairs::resolve_group(std::span<const LinkRecord> pairs) {
  if (link_input_.is_bare_edge_list) {
    omit_repetitions(pairs);
  }
  check_labels_and_splits(pairs);
  // By label.
  std::array<Split, 2> last_splits{};
  for (const LinkRecord& pair : pairs) {
    // No drawn negative is a self-loop.
    if (pair.lower_node == pair.upper_node && get_split(pair) > Split::kTrain &&
        !has_negatives_[static_cast<size_t>(get_split(pair))]) {
      exclude_from_split(pair, excluded_self_loop_count_);
    }
    last_splits[get_label(pair)] = std::max(last_splits[get_label(pair)], get_split(pair));
  }
  std::array<bool, 2> has_direction{};
  for (const LinkRecord& pair : pairs) {
    // A model that has learned a pair's label recalls it for the reverse. Earlier releases kept the
    // negatives that the user's sampling repeated by chance.
    if (get_split(pair) != Split::kNone && get_split(pair) != last_splits[get_label(pair)] &&
        (get_label(pair) == 1 || !options_.depends_on_edge_order)) {
      exclude_from_split(pair, excluded_copy_count_);
    }
    has_direction[pair.is_descending ? 1 : 0] |= get_split(pair) != Split::kNone;
  }
  // An order such as the lower ID first would distinguish the links from the negatives.
  if (!options_.model_pair_feature_count && has_direction[0] != has_direction[1]) {
    for (const LinkRecord& pair : pairs) {
      if (get_split(pair) != Split::kNone) {
        reoriented_rows_.add_row(pair.row);
      }
    }
  }
  if (last_splits[1] != Split::kNone && !has_links_) {
    has_links_ = true;
  }
  return last_splits[1] >= first_evaluated_split_;
}

SplitArray<uint64_t> LinkPairs::count_required_negatives() const {
  const LargeVector<Split>& splits = input_.targets.splits;
  SplitArray<std::array<uint64_t, 2>> label_counts{};
  for (uint64_t row = 0; row < splits.size(); ++row) {
    ++label_counts[static_cast<size_t>(splits[row])][link_rows_.contains_row(row) ? 1 : 0];
  }
  SplitArray<uint64_t> counts{};
  for (const Split split : {Split::kValidation, Split::kTest}) {
    const auto [negative_count, link_count] = label_counts[static_cast<size_t>(split)];
    counts[static_cast<size_t>(split)] = negative_count == 0 ? link_count : 0;
  }
  return counts;
}

SplitArray<float> LinkPairs::compute_mean_link_weights() const {
  constexpr uint64_t kRowsPerRead = 1 << 16;
  const TargetInput& targets = input_.targets;
  SplitArray<double> sums{};
  SplitArray<double> counts{};
  for (uint64_t row = 0; targets.sample_weights && row < targets.splits.size();) {
    for (const float weight :
         targets.sample_weights->read_rows(row, std::min(kRowsPerRead, targets.splits.size() - row))) {
      if (link_rows_.contains_row(row)) {
        sums[static_cast<size_t>(targets.splits[row])] += weight;
        ++counts[static_cast<size_t>(targets.splits[row])];
      }
      ++row;
    }
  }
  SplitArray<float> means{};
  std::ranges::transform(sums, counts, means.begin(), [](double sum, double count) {
    return count > 0 ? static_cast<float>(sum / count) : 1;
  });
  return means;
}

// Whether the links to reorient have the lower node first about as often as the negatives of their splits.
// Drawn negatives have it first half of the time.
bool LinkPairs::has_balanced_directions() const {
  constexpr double kMaxDeviationCount = 4;
  // By whether the lower node is first.
  using Counts = std::array<std::atomic<uint64_t>, 2>;
  Counts links_without_negatives{};
  Counts links{};
  Counts negatives{};
  input_.endpoints.scan_numbered_edges(workspace_, [&](std::span<InputEdge> pairs, int, uint64_t row) {
    for (const InputEdge& pair : pairs) {
      if (reoriented_rows_.contains_row(row) && pair.source != pair.destination) {
        Counts& counts = !link_rows_.contains_row(row) ? negatives
                         : has_negatives_[static_cast<size_t>(input_.targets.splits[row])]
                             ? links
                             : links_without_negatives;
        ++counts[pair.source < pair.destination ? 1 : 0];
      }
      ++row;
    }
  });
  const auto get_total = [](const Counts& counts) { return static_cast<double>(counts[0] + counts[1]); };
  const auto is_near_share = [&](const Counts& counts, double share) {
    return std::abs(static_cast<double>(counts[1]) - share * get_total(counts)) <=
           kMaxDeviationCount * std::sqrt(share * (1 - share) * get_total(counts));
  };
  const double common_share = get_total(negatives) == 0 ? 0.5
                                                        : static_cast<double>(links[1] + negatives[1]) /
                                                              (get_total(links) + get_total(negatives));
  return is_near_share(links_without_negatives, 0.5) && is_near_share(links, common_share) &&
         is_near_share(negatives, common_share);
}

uint64_t LinkPairs::write_rows(const LinkWriter& writer, bool is_graph_symmetric,
                               std::vector<std::string>& notes) {
  omitted_rows_.finish_selection();
  const TargetInput& targets = input_.targets;
  const LargeVector<uint64_t> id_hashes =
      draws_directions(is_graph_symmetric)
          ? hash_node_ids(link_input_.directory, input_.endpoints.get_node_count())
          : LargeVector<uint64_t>();
  const bool has_earlier_directions =
      options_.depends_on_edge_order && (link_input_.is_bare_edge_list || has_balanced_directions());
  const auto is_reversed = [&](const InputEdge& pair, uint64_t row) {
    if (has_earlier_directions) {
      return is_undirected_ && link_input_.is_bare_edge_list &&
             hash_keys(options_.seed, kOrientationStream, row) % 2 == 1;
    }
    const uint64_t source = id_hashes[pair.source];
    const uint64_t destination = id_hashes[pair.destination];
    return (hash_keys(options_.seed, kOrientationStream, source + destination) % 2 == 1) ==
           (source < destination);
  };
  input_.endpoints.scan_numbered_edges(workspace_, [&](std::span<InputEdge> pairs, int, uint64_t first_row) {
    const std::vector<uint32_t> labels = targets.labels.read_target_words(first_row, pairs.size());
    const std::vector<float> weights = targets.sample_weights
                                           ? targets.sample_weights->read_rows(first_row, pairs.size())
                                           : std::vector(pairs.size(), 1.0F);
    std::vector<LabeledPair> rows;
    for (size_t index = 0; index < pairs.size(); ++index) {
      const uint64_t row = first_row + index;
      InputEdge& pair = pairs[index];
      if (draws_directions(is_graph_symmetric) && reoriented_rows_.contains_row(row) &&
          is_reversed(pair, row)) {
        std::swap(pair.source, pair.destination);
      }
      if (!omitted_rows_.contains_row(row)) {
        rows.push_back({pair.source, pair.destination, std::bit_cast<float>(labels[index]),
                        targets.splits[row], weights[index]});
      }
    }
    writer.write_rows(first_row - omitted_rows_.count_rows_before(first_row), rows);
  });

  if (const std::scoped_lock lock(conflict_mutex_); conflict_count_ > 0) {
    notes.push_back(fmt::format(
        "warning: {}: {} links also occur with label 0, as pair {} does in pair {} (from 0); each "
        "counts both as a link and as a negative, so remove the rows with the wrong label",
        input_.source_name, conflict_count_, conflict_rows_[1], conflict_rows_[0]));
  }
  if (excluded_copy_count_ > 0) {
    notes.push_back(fmt::format(
        "warning: {}: {} pairs are left out of their split, because they would reveal the label of "
        "their reverse or copy in the validation or test split",
        input_.source_name, excluded_copy_count_.load()));
  }
  if (excluded_self_loop_count_ > 0) {
    notes.push_back(
        fmt::format("{}: {} self-loops are not held out, because no drawn negative is a self-loop.",
                    input_.source_name, excluded_self_loop_count_.load()));
  }
  return targets.splits.size() - omitted_rows_.count_rows();
}

}  // namespace halograph
