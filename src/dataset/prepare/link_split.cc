#include "dataset/prepare/link_split.h"

#include <fmt/ranges.h>

#include <array>
#include <atomic>
#include <mutex>

#include "common/arithmetic.h"
#include "common/random.h"
#include "dataset/input/layout_files.h"
#include "dataset/prepare/link_grouper.h"
#include "dataset/prepare/link_layout.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCandidatesPerBatch = 1 << 15;
// Keys of the random numbers.
enum RandomStream : uint8_t { kCandidateStream, kOrientationStream };

// The pairs with label 1.
RowSelection select_links(const PairInput& input, Workspace& workspace) {
  const TargetInput& targets = input.targets;
  RowSelection link_rows(targets.splits.size());
  input.endpoints.scan_numbered_edges(workspace, [&](std::span<InputEdge> pairs, int, uint64_t row) {
    for (const uint32_t word : targets.labels.read_target_words(row, pairs.size())) {
      if (std::bit_cast<float>(word) == 1) {
        link_rows.add_row(row);
      }
      ++row;
    }
  });
  return link_rows;
}

size_t get_direction(const LinkRecord& record, bool is_undirected) {
  return !is_undirected && record.is_descending ? 1 : 0;
}

// `pairs` join the same two nodes. Throws kInvalidArgument if a link is in two splits.
bool has_held_out_link(std::span<const LinkRecord> pairs, const PairInput& input,
                       const RowSelection& link_rows, bool is_undirected) {
  const LargeVector<Split>& splits = input.targets.splits;
  std::array<std::optional<uint64_t>, 2> previous_rows;
  bool is_held_out = false;
  for (const LinkRecord& pair : pairs) {
    const uint64_t row = pair.row;
    if (!link_rows.contains_row(row) || splits[row] == Split::kNone) {
      continue;
    }
    const uint64_t previous_row =
        std::exchange(previous_rows[get_direction(pair, is_undirected)], row).value_or(row);
    if (splits[previous_row] != splits[row]) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: the splits overlap: pairs {} and {} (from 0) are the same {}link, but in different splits",
          input.source_name, previous_row, row, is_undirected ? "undirected " : "");
    }
    is_held_out |= splits[row] != Split::kTrain;
  }
  return is_held_out;
}

// Counts the links that also occur with label 0. Thread-safe.
class LabelConflicts {
 public:
  // `pairs` join the same two nodes.
  void add_pairs(std::span<const LinkRecord> pairs, const PairInput& input, const RowSelection& link_rows,
                 bool is_undirected) {
    // By direction, then by label.
    std::array<Rows, 2> first_rows = {kNoRows, kNoRows};
    for (const LinkRecord& pair : pairs) {
      if (input.targets.splits[pair.row] != Split::kNone) {
        uint64_t& row =
            first_rows[get_direction(pair, is_undirected)][link_rows.contains_row(pair.row) ? 1 : 0];
        row = std::min<uint64_t>(row, pair.row);
      }
    }
    for (const Rows& rows : first_rows) {
      if (std::ranges::max(rows) != kNoRow) {
        const std::scoped_lock lock(mutex_);
        ++link_count_;
        example_rows_ = std::min(example_rows_, rows);
      }
    }
  }

  void add_warning(const PairInput& input, std::vector<std::string>& notes) const {
    if (link_count_ > 0) {
      notes.push_back(
          fmt::format("warning: {}: {} links also occur with label 0, as pair {} does in pair {} (from 0); "
                      "each counts both "
                      "as a link and as a negative, so remove the rows with the wrong label",
                      input.source_name, link_count_, example_rows_[1], example_rows_[0]));
    }
  }

 private:
  using Rows = std::array<uint64_t, 2>;
  static constexpr uint64_t kNoRow = UINT64_MAX;
  static constexpr Rows kNoRows = {kNoRow, kNoRow};

  std::mutex mutex_;
  uint64_t link_count_ = 0;
  Rows example_rows_ = kNoRows;
};

std::span<const LinkRecord> select_records(std::span<const LinkRecord> records, LinkOrigin origin) {
  return std::ranges::equal_range(records, origin, {}, &LinkRecord::origin);
}

class LinkSplitter {
 public:
  // `pairs` is null if the input has none.
  LinkSplitter(const fs::path& directory, const EdgeInput& edges, const PairInput* pairs,
               const PrepareOptions& options, Workspace& workspace)
      : edges_(edges),
        pairs_(pairs),
        options_(options),
        workspace_(workspace),
        is_undirected_(options.is_undirected == true || summarize_edges(edges, workspace).is_symmetric),
        are_pairs_edges_(pairs != nullptr && pairs->matches_edges(edges, workspace)) {
    if (pairs != nullptr) {
      read_pair_labels();
    } else {
      splitter_.emplace(directory, edges.get_node_count(), get_split_seed(), get_split_percentages(options));
    }
  }

  std::optional<uint64_t> get_split_seed() const {
    return pairs_ != nullptr      ? pairs_->targets.split_seed
           : options_.draws_split ? std::optional(options_.seed)
                                  : std::nullopt;
  }

  // A candidate is a random pair, which becomes a negative unless it is an edge, a pair or a repetition. Only
  // a dense graph rejects so many that it needs another pass.
  void select_rows() {
    const SplitPercentages percentages = get_split_percentages(options_);
    const uint64_t node_count = edges_.get_node_count();
    const uint64_t expected_count = pairs_ != nullptr
                                        ? count_required_negatives()
                                        : edges_.get_edge_count() * (percentages[1] + percentages[2]) / 100;
    for (candidate_count_ = expected_count + expected_count / 4 + 256;; candidate_count_ *= 4) {
      group_records();
      if (accepted_candidates_.count_rows() >= count_required_negatives() ||
          candidate_count_ / 2 > node_count * node_count) {
        return;
      }
    }
  }

  void write_layout(const fs::path& directory, const fs::path& output_directory,
                    std::vector<std::string>& notes) const {
    write_remaining_edges(directory, edges_, removed_edges_, output_directory, workspace_);
    const uint64_t row_count =
        pairs_ != nullptr ? pairs_->endpoints.get_edge_count() : link_rows_.count_rows();
    const uint64_t required_count = count_required_negatives();
    const uint64_t negative_count = std::min(required_count, accepted_candidates_.count_rows());
    if (row_count == 0 || negative_count < std::min<uint64_t>(required_count, 2)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: link prediction needs both linked and unlinked nodes, but {}",
                  edges_.get_path().native(),
                  row_count == 0 ? "no edge joins two different nodes" : "fewer than 2 pairs are unlinked");
    }
    const LinkWriter writer(output_directory, pairs_ != nullptr && pairs_->targets.sample_weights);
    pairs_ != nullptr ? write_input_pairs(writer) : write_edge_links(writer);
    write_negatives(writer, row_count, negative_count);
    writer.finish_files(row_count + negative_count);
    if (pairs_ != nullptr) {
      label_conflicts_->add_warning(*pairs_, notes);
    }
    notes.push_back(
        fmt::format("Link prediction removed {} of the {} edges from the graph, and drew {} negative pairs "
                    "for validation and test.",
                    removed_edges_.count_rows(), edges_.get_edge_count(), negative_count));
  }

 private:
  void read_pair_labels() {
    const TargetInput& targets = pairs_->targets;
    link_rows_ = select_links(*pairs_, workspace_);
    std::array<uint64_t, 4> link_counts{};
    std::array<bool, 4> has_negatives{};
    for (uint64_t row = 0; row < targets.splits.size(); ++row) {
      const auto split = static_cast<size_t>(targets.splits[row]);
      ++link_counts[split];
      has_negatives[split] |= !link_rows_.contains_row(row);
    }
    const auto count_negatives = [&](Split split) {
      return has_negatives[static_cast<size_t>(split)] ? 0 : link_counts[static_cast<size_t>(split)];
    };
    validation_negative_count_ = count_negatives(Split::kValidation);
    test_negative_count_ = count_negatives(Split::kTest);
  }

  uint64_t count_required_negatives() const { return validation_negative_count_ + test_negative_count_; }

  InputEdge draw_candidate(uint64_t index) const {
    const auto draw_node = [&](int endpoint) {
      return static_cast<InputNodeId>(hash_keys(options_.seed, kCandidateStream, index, endpoint) %
                                      edges_.get_node_count());
    };
    return {draw_node(0), draw_node(1)};
  }

  // As EdgeInput::scan_numbered_edges.
  void scan_candidates(const std::function<void(std::span<InputEdge>, int, uint64_t)>& visit_pairs) const {
    workspace_.run_tasks(
        divide_rounding_up(candidate_count_, kCandidatesPerBatch), workspace_.get_thread_count(),
        [&](size_t batch, int thread_index) {
          const uint64_t first_row = batch * kCandidatesPerBatch;
          std::vector<InputEdge> pairs(std::min(kCandidatesPerBatch, candidate_count_ - first_row));
          std::ranges::generate(pairs, [&, row = first_row]() mutable { return draw_candidate(row++); });
          visit_pairs(pairs, thread_index, first_row);
          workspace_.get_progress().add_work(pairs.size());
        });
  }

  void group_records() {
    removed_edges_ = RowSelection(edges_.get_edge_count());
    accepted_candidates_ = RowSelection(candidate_count_);
    label_conflicts_.emplace();
    if (pairs_ == nullptr) {
      link_rows_ = RowSelection(edges_.get_edge_count());
      validation_negative_count_ = test_negative_count_ = 0;
    }
    const auto scan_records = [&](const VisitLinkRecords& visit_records) {
      const auto make_visitor = [&](LinkOrigin origin) {
        return [&, origin](std::span<InputEdge> edges, int thread_index, uint64_t row) {
          std::vector<LinkRecord> records;
          records.reserve(edges.size());
          for (const InputEdge& edge : edges) {
            records.push_back(LinkRecord::make_record(edge, origin, row++));
          }
          visit_records(records, thread_index);
        };
      };
      edges_.scan_numbered_edges(workspace_, make_visitor(LinkOrigin::kEdge));
      if (pairs_ != nullptr) {
        pairs_->endpoints.scan_numbered_edges(workspace_, make_visitor(LinkOrigin::kPair));
      }
      scan_candidates(make_visitor(LinkOrigin::kNegativeCandidate));
    };
    const uint64_t pair_count = pairs_ != nullptr ? pairs_->endpoints.get_edge_count() : 0;
    group_link_records(
        edges_.get_edge_count() + pair_count + candidate_count_, scan_records,
        [&](std::span<const LinkRecord> records) { select_group_rows(records); }, workspace_);
    removed_edges_.finish_selection();
    accepted_candidates_.finish_selection();
    if (pairs_ == nullptr) {
      link_rows_.finish_selection();
    }
  }

  void select_group_rows(std::span<const LinkRecord> records) {
    const LinkRecord& first = records[0];
    const bool is_self_loop = first.lower_node == first.upper_node;
    if (first.origin == LinkOrigin::kNegativeCandidate) {
      if (!is_self_loop) {
        accepted_candidates_.add_row(first.row);
      }
      return;
    }
    const std::span edges = select_records(records, LinkOrigin::kEdge);
    const std::span pairs = select_records(records, LinkOrigin::kPair);
    if (pairs.size() > 1) {
      label_conflicts_->add_pairs(pairs, *pairs_, link_rows_, is_undirected_);
    }
    const bool is_held_out = pairs_ != nullptr ? has_held_out_link(pairs, *pairs_, link_rows_, is_undirected_)
                                               : !is_self_loop && select_edge_links(edges) != Split::kTrain;
    for (const LinkRecord& edge : edges) {
      // In a labeled edge list, only the rows with label 1 are edges.
      if (is_held_out || (are_pairs_edges_ && !link_rows_.contains_row(edge.row))) {
        removed_edges_.add_row(edge.row);
      }
    }
  }

  // The first edge of each direction becomes a link. Returns their split.
  Split select_edge_links(std::span<const LinkRecord> edges) {
    const Split split = splitter_->draw_pair_split({edges[0].lower_node, edges[0].upper_node});
    std::array<bool, 2> has_link{};
    for (const LinkRecord& edge : edges) {
      if (!std::exchange(has_link[get_direction(edge, is_undirected_)], true)) {
        link_rows_.add_row(edge.row);
        if (split != Split::kTrain) {
          ++(split == Split::kTest ? test_negative_count_ : validation_negative_count_);
        }
      }
    }
    return split;
  }

  void write_input_pairs(const LinkWriter& writer) const {
    const TargetInput& targets = pairs_->targets;
    pairs_->endpoints.scan_numbered_edges(
        workspace_, [&](std::span<InputEdge> pairs, int, uint64_t first_row) {
          const std::vector<uint32_t> labels = targets.labels.read_target_words(first_row, pairs.size());
          const std::vector<float> weights = targets.sample_weights
                                                 ? targets.sample_weights->read_rows(first_row, pairs.size())
                                                 : std::vector(pairs.size(), 1.0F);
          std::vector<LabeledPair> rows(pairs.size());
          for (size_t index = 0; index < rows.size(); ++index) {
            rows[index] = {pairs[index].source, pairs[index].destination, std::bit_cast<float>(labels[index]),
                           targets.splits[first_row + index], weights[index]};
          }
          writer.write_rows(first_row, rows);
        });
  }

  void write_edge_links(const LinkWriter& writer) const {
    edges_.scan_numbered_edges(workspace_, [&](std::span<InputEdge> edges, int, uint64_t first_row) {
      std::vector<LabeledPair> rows;
      for (uint64_t row = first_row; InputEdge edge : edges) {
        if (link_rows_.contains_row(row)) {
          // An order such as the lower ID first would distinguish the links from the negatives.
          if (is_undirected_ && hash_keys(options_.seed, kOrientationStream, row) % 2 == 1) {
            std::swap(edge.source, edge.destination);
          }
          rows.push_back({edge.source, edge.destination, 1, splitter_->draw_pair_split(edge)});
        }
        ++row;
      }
      writer.write_rows(link_rows_.count_rows_before(first_row), rows);
    });
  }

  void write_negatives(const LinkWriter& writer, uint64_t first_output_row, uint64_t negative_count) const {
    const uint64_t validation_count =
        std::min<uint64_t>(validation_negative_count_,
                           negative_count - std::min<uint64_t>(test_negative_count_, negative_count / 2));
    scan_candidates([&](std::span<InputEdge> pairs, int, uint64_t row) {
      const uint64_t first_negative = accepted_candidates_.count_rows_before(row);
      std::vector<LabeledPair> rows;
      for (const InputEdge& pair : pairs) {
        if (const uint64_t negative = first_negative + rows.size();
            accepted_candidates_.contains_row(row++) && negative < negative_count) {
          rows.push_back({pair.source, pair.destination, 0,
                          negative < validation_count ? Split::kValidation : Split::kTest});
        }
      }
      writer.write_rows(first_output_row + first_negative, rows);
    });
  }

  const EdgeInput& edges_;
  const PairInput* pairs_;
  const PrepareOptions& options_;
  Workspace& workspace_;
  const bool is_undirected_;
  const bool are_pairs_edges_;
  // Present without pairs_.
  std::optional<PairSplitter> splitter_;
  // The pairs with label 1 or, without pairs_, the edges that become pairs.
  RowSelection link_rows_;
  RowSelection removed_edges_;
  std::optional<LabelConflicts> label_conflicts_;
  uint64_t candidate_count_ = 0;
  RowSelection accepted_candidates_;
  // The negatives to draw.
  std::atomic<uint64_t> validation_negative_count_ = 0;
  std::atomic<uint64_t> test_negative_count_ = 0;
};

// Returns a directory with the files of `directory`, where every pair has the label 1.
fs::path label_all_pairs(const fs::path& directory, const fs::path& labeled_directory,
                         const ImportFindings& findings) {
  for (const std::string& name : findings.other_names) {
    if (name.find("label") != std::string::npos) {
      throw_error(ErrorCode::kInvalidArgument,
                  "the pairs have no recognized labels, but {:?} may hold them; name it {}, or remove it",
                  name, kPairLabelsInputName);
    }
  }
  constexpr uint64_t kLabelsPerWrite = 1 << 20;
  fs::create_directory(labeled_directory);
  link_layout_files(directory, labeled_directory);
  const uint64_t pair_count = EdgeInput(directory / kPairIndexInputName, /*node_count=*/0).get_edge_count();
  NpyWriter<uint8_t> writer(labeled_directory / kPairLabelsInputName);
  while (writer.get_appended_count() < pair_count) {
    writer.append_values(
        std::vector<uint8_t>(std::min(kLabelsPerWrite, pair_count - writer.get_appended_count()), 1));
  }
  writer.finish_file({pair_count});
  return labeled_directory;
}

}  // namespace

std::optional<uint64_t> split_links(const fs::path& directory, const EdgeInput& edges,
                                    const fs::path& output_directory, const PrepareOptions& options,
                                    ImportFindings& findings, Workspace& workspace) {
  fs::create_directory(output_directory);
  std::optional<PairInput> pairs;
  if (has_pair_files(directory)) {
    pairs.emplace(fs::exists(directory / kPairLabelsInputName)
                      ? directory
                      : label_all_pairs(directory, output_directory / "input", findings),
                  edges.get_node_count(), options, findings, workspace);
  } else if (options.draws_split) {
    findings.notes.push_back(fmt::format(
        "The links were split about {} into train, validation and test by their nodes' IDs, with seed {}.",
        fmt::join(get_split_percentages(options), "/"), options.seed));
  }
  LinkSplitter splitter(directory, edges, pairs ? &*pairs : nullptr, options, workspace);
  splitter.select_rows();
  splitter.write_layout(directory, output_directory, findings.notes);
  for (const char* name : {kNodeFeatures.file_name, kPairFeatures.file_name, kNodeIdsFileName}) {
    if (fs::exists(directory / name)) {
      fs::create_symlink(fs::absolute(directory / name), output_directory / name);
    }
  }
  return splitter.get_split_seed();
}

void check_links_are_held_out(const PairInput& pairs, const Dataset& dataset,
                              std::span<const GlobalNodeId> global_ids, std::vector<std::string>& notes,
                              Workspace& workspace) {
  if (std::ranges::none_of(pairs.targets.splits, [](Split split) {
        return split == Split::kValidation || split == Split::kTest;
      })) {
    return;
  }
  const DatasetInfo& info = dataset.get_info();
  const RowSelection link_rows = select_links(pairs, workspace);
  const auto scan_records = [&](const VisitLinkRecords& visit_records) {
    const auto visit_record = [&](const InputEdge& edge, LinkOrigin origin, uint64_t row, int thread_index) {
      const LinkRecord record = LinkRecord::make_record(edge, origin, row);
      visit_records({&record, 1}, thread_index);
    };
    workspace.run_tasks(
        info.shard_offsets.size() - 1, workspace.get_thread_count(), [&](ShardId shard, int thread_index) {
          ThreadPool pool(1);
          const ShardData edges = dataset.read_shard_edges({&shard, 1}, pool);
          for (uint32_t node = 0; node + 1 < edges.edge_offsets.size(); ++node) {
            for (EdgeIndex edge = edges.edge_offsets[node]; edge < edges.edge_offsets[node + 1]; ++edge) {
              visit_record({edges.edge_sources[edge], info.shard_offsets[shard] + node}, LinkOrigin::kEdge,
                           /*row=*/0, thread_index);
            }
          }
        });
    pairs.endpoints.scan_numbered_edges(
        workspace, [&](std::span<InputEdge> batch, int thread_index, uint64_t row) {
          for (const InputEdge& pair : batch) {
            visit_record({global_ids[pair.source], global_ids[pair.destination]}, LinkOrigin::kPair, row++,
                         thread_index);
          }
        });
  };
  const bool is_undirected = has_reverse_edges(info);
  std::atomic<uint64_t> leak_count = 0;
  LabelConflicts label_conflicts;
  group_link_records(
      info.edge_count + pairs.endpoints.get_edge_count(), scan_records,
      [&](std::span<const LinkRecord> records) {
        const std::span pair_records = select_records(records, LinkOrigin::kPair);
        label_conflicts.add_pairs(pair_records, pairs, link_rows, is_undirected);
        if (has_held_out_link(pair_records, pairs, link_rows, is_undirected) &&
            records[0].origin == LinkOrigin::kEdge) {
          ++leak_count;
        }
      },
      workspace);
  if (leak_count > 0) {
    throw_error(ErrorCode::kInvalidArgument,
                "{}: {} validation or test pairs with label 1 are edges or their reverses, so the graph "
                "reveals their labels; prepare the original input with --task link-prediction",
                pairs.source_name, leak_count.load());
  }
  label_conflicts.add_warning(pairs, notes);
}

}  // namespace halograph
