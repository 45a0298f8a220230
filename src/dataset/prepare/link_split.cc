#include "dataset/prepare/link_split.h"

#include <atomic>
#include <numeric>

#include "common/arithmetic.h"
#include "common/random.h"
#include "dataset/input/layout_files.h"
#include "dataset/prepare/link_pairs.h"
#include "dataset/prepare/link_sides.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCandidatesPerBatch = 1 << 15;
// Keys of the random numbers.
constexpr uint8_t kCandidateStream = 0;
constexpr uint8_t kDirectionStream = 2;
constexpr uint8_t kSideStream = 3;

// As the argument of EdgeInput::scan_numbered_edges.
using VisitEdges = std::function<void(std::span<InputEdge>, int, uint64_t)>;

// The graph of the links: input files or a dataset.
struct LinkGraph {
  std::string name;
  uint32_t node_count = 0;
  uint64_t edge_count = 0;
  // Empty if the pairs are the edges.
  std::function<void(const VisitEdges&)> scan_edges;
  // By input node, its number in scan_edges. Empty if the two are equal.
  std::span<const GlobalNodeId> global_ids;
  // The rows of scan_edges that are no edges. Null for a dataset.
  RowSelection* removed_edges = nullptr;
  // Likewise null for a dataset.
  const EdgeInput* input_edges = nullptr;
  // In a typed graph, the types of the links' sources and destinations.
  std::optional<std::array<NodeType, 2>> endpoint_types;

  // A link between two types has a fixed direction.
  bool joins_two_types() const { return endpoint_types && endpoint_types->front() != endpoint_types->back(); }
};

std::span<const LinkRecord> select_records(std::span<const LinkRecord> records, LinkOrigin origin) {
  return std::ranges::equal_range(records, origin, {}, &LinkRecord::origin);
}

std::optional<LinkSides> find_link_sides(const LinkGraph& graph, const LinkPairs& pairs,
                                         Workspace& workspace) {
  const ScanEdgeBatches scan_edges = [&](const auto& visit_edges) {
    graph.scan_edges([&](std::span<InputEdge> edges, int, uint64_t row) {
      size_t count = 0;
      for (const InputEdge edge : edges) {
        if (graph.removed_edges == nullptr || !graph.removed_edges->contains_row(row++)) {
          edges[count++] = edge;
        }
      }
      visit_edges(edges.first(count));
    });
  };
  return LinkSides::find_sides(pairs, graph.scan_edges ? scan_edges : nullptr, graph.global_ids, workspace);
}

class LinkSplitter {
 public:
  LinkSplitter(const LinkGraph& graph, LinkPairs& pairs, const PrepareOptions& options, Workspace& workspace)
      : graph_(graph),
        pairs_(pairs),
        options_(options),
        workspace_(workspace),
        holds_out_edges_(graph.removed_edges != nullptr && !options.model_pair_feature_count),
        sides_(options.ignores_node_sides || graph.endpoint_types
                   ? std::nullopt
                   : find_link_sides(graph, pairs, workspace)) {}

  // Returns false, and writes nothing, if the input of a trained model reveals the labels.
  bool write_pairs(const fs::path& output_directory, std::vector<std::string>& notes) {
    const uint64_t required_count = select_rows();
    if (revealed_link_count_ > 0) {
      report_revealed_links(notes);
      return false;
    }
    if (const auto description = sides_ ? sides_->describe_one_sided_negatives() : std::nullopt) {
      report_one_sided_negatives(*description, notes);
      return false;
    }
    const uint64_t negative_count = std::min(required_count, accepted_candidates_.count_rows());
    const bool lacks_links = holds_out_edges_ && !pairs_.has_links();
    if (lacks_links || negative_count < std::min<uint64_t>(required_count, 2)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: link prediction needs both linked and unlinked nodes, but {}", graph_.name,
                  lacks_links ? "no edge joins two different nodes, or no pair of a split has label 1"
                  : sides_ ? "fewer than 2 pairs between the two sides of this bipartite graph are unlinked"
                           : "fewer than 2 pairs are unlinked");
    }
    const LinkWriter writer(output_directory, pairs_.get_input().targets.sample_weights.has_value());
    const bool is_symmetric = is_remaining_graph_symmetric();
    const uint64_t row_count = pairs_.write_rows(writer, is_symmetric, notes);
    write_negatives(writer, row_count, negative_count, compute_reversed_share(is_symmetric));
    writer.finish_files(row_count + negative_count);
    if (sides_) {
      sides_->write_sides(output_directory, notes);
    }
    if (negative_count > 0) {
      notes.push_back(
          fmt::format("Link prediction drew {} negative pairs for validation and test.", negative_count));
    }
    return true;
  }

 private:
  // A list may have the training links in both directions, and the negatives or held-out links in one.
  bool is_remaining_graph_symmetric() const {
    if (!holds_out_edges_ || graph_.joins_two_types()) {
      return false;
    }
    std::atomic<uint64_t> asymmetry = 0;
    std::atomic<bool> has_edges = false;
    const VisitEdges add_edges = [&](std::span<InputEdge> edges, int, uint64_t row) {
      uint64_t batch_asymmetry = 0;
      for (const InputEdge& edge : edges) {
        if (!graph_.removed_edges->contains_row(row++) && edge.source != edge.destination) {
          batch_asymmetry += compute_asymmetry(edge);
          if (!has_edges.load(std::memory_order_relaxed)) {
            has_edges = true;
          }
        }
      }
      asymmetry += batch_asymmetry;
    };
    graph_.input_edges->scan_numbered_edges(workspace_, add_edges);
    return has_edges && asymmetry == 0;
  }

  // A candidate of a bipartite graph starts on the first side, and its direction must not reveal its label.
  double compute_reversed_share(bool is_graph_symmetric) const {
    if (!sides_) {
      return 0;
    }
    return pairs_.draws_directions(is_graph_symmetric) && !options_.model_pair_feature_count
               ? 0.5
               : sides_->get_reversed_share();
  }

  uint64_t count_required_negatives() {
    negative_counts_ = pairs_.count_required_negatives();
    return std::reduce(negative_counts_.begin(), negative_counts_.end());
  }

  // A candidate is a random pair, which becomes a negative unless it is an edge, a pair or a repetition. Only
  // a dense graph rejects so many that it needs another pass. Returns the number of negatives to draw.
  uint64_t select_rows() {
    const uint64_t max_count = count_required_negatives();
    for (candidate_count_ = max_count + max_count / 4 + 256;; candidate_count_ *= 4) {
      group_records();
      if (const uint64_t required_count = count_required_negatives();
          accepted_candidates_.count_rows() >= required_count || revealed_link_count_ > 0 ||
          candidate_count_ / 2 >
              (sides_ ? 2 * sides_->count_possible_pairs()
                      : uint64_t{get_endpoint_nodes(0).node_count} * get_endpoint_nodes(1).node_count)) {
        return required_count;
      }
    }
  }

  void report_revealed_links(std::vector<std::string>& notes) const {
    const std::string& source_name = pairs_.get_input().source_name;
    if (!options_.model_pair_feature_count) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: {} validation or test pairs with label 1 are edges or their reverses, so the graph "
                  "reveals their labels; prepare the original input with --task link-prediction",
                  source_name, revealed_link_count_.load());
    }
    notes.push_back(fmt::format(
        "warning: no metrics are reported, because {} links of {} are edges or their reverses, so "
        "the graph reveals their labels; a dataset prepared with --task link-prediction lacks its "
        "validation and test links",
        revealed_link_count_.load(), source_name));
  }

  void report_one_sided_negatives(const std::string& description, std::vector<std::string>& notes) const {
    const std::string message = fmt::format(
        "{}: {}; omit the negatives to have them drawn like the links, or pass --uniform-negatives if any "
        "two "
        "nodes can be linked",
        pairs_.get_input().source_name, description);
    if (!options_.model_pair_feature_count) {
      throw Error(ErrorCode::kInvalidArgument, message);
    }
    notes.push_back("warning: no metrics are reported for " + message);
  }

  NodeType get_endpoint_nodes(size_t endpoint) const {
    return graph_.endpoint_types ? NodeType{.first_node = graph_.endpoint_types->at(endpoint).first_node,
                                            .node_count = graph_.endpoint_types->at(endpoint).node_count}
                                 : NodeType{.node_count = graph_.node_count};
  }

  InputNodeId select_node(size_t endpoint, uint64_t bits) const {
    const NodeType nodes = get_endpoint_nodes(endpoint);
    return nodes.first_node + bits % nodes.node_count;
  }

  InputEdge draw_candidate(uint64_t index) const {
    const uint64_t source_bits = hash_keys(options_.seed, kCandidateStream, index, 0);
    const uint64_t destination_bits = hash_keys(options_.seed, kCandidateStream, index, 1);
    return sides_ ? sides_->select_pair(source_bits, destination_bits,
                                        hash_keys(options_.seed, kSideStream, index))
                  : InputEdge{select_node(0, source_bits), select_node(1, destination_bits)};
  }

  void scan_candidates(const VisitEdges& visit_pairs) const {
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
    accepted_candidates_ = RowSelection(candidate_count_);
    pairs_.begin_pass();
    const EdgeInput& endpoints = pairs_.get_input().endpoints;
    const auto scan_records = [&](const VisitLinkRecords& visit_records) {
      const auto make_visitor = [&](LinkOrigin origin) {
        return [&, origin](std::span<InputEdge> edges, int thread_index, uint64_t row) {
          std::vector<LinkRecord> records;
          records.reserve(edges.size());
          for (InputEdge edge : edges) {
            if (origin != LinkOrigin::kEdge && !graph_.global_ids.empty()) {
              edge = {graph_.global_ids[edge.source], graph_.global_ids[edge.destination]};
            }
            records.push_back(LinkRecord::make_record(edge, origin, row++));
          }
          visit_records(records, thread_index);
        };
      };
      if (graph_.scan_edges) {
        graph_.scan_edges(make_visitor(LinkOrigin::kEdge));
      }
      endpoints.scan_numbered_edges(workspace_, make_visitor(LinkOrigin::kPair));
      scan_candidates(make_visitor(LinkOrigin::kNegativeCandidate));
    };
    group_link_records(
        (graph_.scan_edges ? graph_.edge_count : 0) + endpoints.get_edge_count() + candidate_count_,
        scan_records, [&](std::span<const LinkRecord> records) { select_group_rows(records); }, workspace_);
    accepted_candidates_.finish_selection();
  }

  void select_group_rows(std::span<const LinkRecord> records) {
    if (const LinkRecord& first = records[0]; first.origin == LinkOrigin::kNegativeCandidate) {
      if (first.lower_node != first.upper_node) {
        accepted_candidates_.add_row(first.row);
      }
      return;
    }
    const std::span pairs = select_records(records, LinkOrigin::kPair);
    if (!pairs_.resolve_group(pairs)) {
      return;
    }
    const std::span edges = graph_.scan_edges ? select_records(records, LinkOrigin::kEdge) : pairs;
    if (holds_out_edges_) {
      std::ranges::for_each(edges, [&](const LinkRecord& edge) { graph_.removed_edges->add_row(edge.row); });
    } else if (std::ranges::any_of(edges, [&](const LinkRecord& edge) {
                 return graph_.removed_edges == nullptr || !graph_.removed_edges->contains_row(edge.row);
               })) {
      ++revealed_link_count_;
    }
  }

  void write_negatives(const LinkWriter& writer, uint64_t first_output_row, uint64_t negative_count,
                       double reversed_share) const {
    const uint64_t validation_count = std::min(
        negative_counts_[static_cast<size_t>(Split::kValidation)],
        negative_count - std::min(negative_counts_[static_cast<size_t>(Split::kTest)], negative_count / 2));
    const SplitArray<float> weights = pairs_.compute_mean_link_weights();
    scan_candidates([&](std::span<InputEdge> pairs, int, uint64_t row) {
      const uint64_t first_negative = accepted_candidates_.count_rows_before(row);
      std::vector<LabeledPair> rows;
      for (InputEdge pair : pairs) {
        if (const uint64_t negative = first_negative + rows.size();
            accepted_candidates_.contains_row(row++) && negative < negative_count) {
          const Split split = negative < validation_count ? Split::kValidation : Split::kTest;
          if (convert_to_unit_interval(hash_keys(options_.seed, kDirectionStream, negative)) <
              reversed_share) {
            std::swap(pair.source, pair.destination);
          }
          rows.push_back({pair.source, pair.destination, 0, split, weights[static_cast<size_t>(split)]});
        }
      }
      writer.write_rows(first_output_row + first_negative, rows);
    });
  }

  const LinkGraph& graph_;
  LinkPairs& pairs_;
  const PrepareOptions& options_;
  Workspace& workspace_;
  const bool holds_out_edges_;
  const std::optional<LinkSides> sides_;
  uint64_t candidate_count_ = 0;
  RowSelection accepted_candidates_;
  // The negatives to draw.
  SplitArray<uint64_t> negative_counts_{};
  // The evaluated links that remain edges.
  std::atomic<uint64_t> revealed_link_count_ = 0;
};

// Whether the pairs are only scored.
bool lacks_labels(const fs::path& directory, const PrepareOptions& options) {
  return options.import_options.ignores_labels ||
         (options.model_pair_feature_count && !fs::exists(directory / kPairLabelsInputName));
}

void link_unlabeled_pairs(const fs::path& directory, const fs::path& output_directory) {
  fs::create_symlink(fs::absolute(find_pair_index(directory)), output_directory / kPairIndexInputName);
}

// Returns the seed if the pairs have a drawn split.
std::optional<uint64_t> write_link_pairs(const LinkGraph& graph, LinkPairs& pairs, const fs::path& directory,
                                         const fs::path& output_directory, const PrepareOptions& options,
                                         ImportFindings& findings, Workspace& workspace) {
  if (LinkSplitter(graph, pairs, options, workspace).write_pairs(output_directory, findings.notes)) {
    return pairs.get_input().targets.split_seed;
  }
  link_unlabeled_pairs(directory, output_directory);
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> split_links(const fs::path& directory, const EdgeInput& edges,
                                    const fs::path& output_directory, const PrepareOptions& options,
                                    ImportFindings& findings, Workspace& workspace) {
  fs::create_directory(output_directory);
  link_files(directory, {kNodeFeatures.file_name, kPairFeatures.file_name, kNodeIdsFileName},
             output_directory);
  RowSelection removed_edges = select_unlinked_rows(
      findings.edge_label_directory.empty() ? directory : findings.edge_label_directory, edges, workspace);
  removed_edges.finish_selection();
  findings.has_unlinked_rows = removed_edges.count_rows() > 0;
  std::optional<uint64_t> split_seed;
  if (lacks_labels(directory, options)) {
    link_unlabeled_pairs(directory, output_directory);
  } else {
    LinkGraph graph{.name = edges.get_path(),
                    .node_count = edges.get_node_count(),
                    .edge_count = edges.get_edge_count(),
                    .removed_edges = &removed_edges,
                    .input_edges = &edges};
    if (const GraphSchema& schema = findings.schema; schema.is_typed()) {
      const auto [source_type, destination_type] = schema.get_target_types();
      graph.endpoint_types = {schema.node_types[source_type], schema.node_types[destination_type]};
    }
    LinkPairs pairs(make_link_input(directory, edges, output_directory / "input", options, findings),
                    edges.get_node_count(),
                    !graph.joins_two_types() &&
                        (options.is_undirected == true || summarize_edges(edges, workspace).is_symmetric),
                    options, findings, workspace);
    if (!has_equal_endpoints(pairs.get_input().endpoints, edges, workspace)) {
      graph.scan_edges = [&](const VisitEdges& visit_edges) {
        edges.scan_numbered_edges(workspace, visit_edges);
      };
    }
    split_seed = write_link_pairs(graph, pairs, directory, output_directory, options, findings, workspace);
  }
  removed_edges.finish_selection();
  write_remaining_edges(directory, edges, removed_edges, output_directory, workspace);
  if (removed_edges.count_rows() > 0) {
    findings.notes.push_back(fmt::format(
        "Link prediction removed {} of the {} edges from the graph, because they {}.",
        removed_edges.count_rows(), edges.get_edge_count(),
        options.model_pair_feature_count ? "lack the label 1" : "are held out or lack the label 1"));
  }
  return split_seed;
}

std::optional<uint64_t> split_links(const fs::path& directory, const Dataset& dataset,
                                    std::span<const GlobalNodeId> global_ids,
                                    const fs::path& output_directory, const PrepareOptions& options,
                                    ImportFindings& findings, Workspace& workspace) {
  fs::create_directory(output_directory);
  link_files(directory, {kPairFeatures.file_name}, output_directory);
  if (options.import_options.ignores_labels || !fs::exists(directory / kPairLabelsInputName)) {
    link_unlabeled_pairs(directory, output_directory);
    return std::nullopt;
  }
  const DatasetInfo& info = dataset.get_info();
  const auto scan_edges = [&](const VisitEdges& visit_edges) {
    workspace.run_tasks(
        info.shard_offsets.size() - 1, workspace.get_thread_count(), [&](ShardId shard, int thread_index) {
          ThreadPool pool(1);
          const ShardData edges = dataset.read_shard_edges({&shard, 1}, pool);
          std::vector<InputEdge> batch;
          for (uint32_t node = 0; node + 1 < edges.edge_offsets.size(); ++node) {
            for (EdgeIndex edge = edges.edge_offsets[node]; edge < edges.edge_offsets[node + 1]; ++edge) {
              batch.push_back({edges.edge_sources[edge], info.shard_offsets[shard] + node});
              if (batch.size() == kCandidatesPerBatch || edge + 1 == edges.edge_offsets.back()) {
                visit_edges(batch, thread_index, /*first_row=*/0);
                batch.clear();
              }
            }
          }
        });
  };
  const LinkGraph graph{options.input_path, static_cast<uint32_t>(info.node_count), info.edge_count,
                        scan_edges, global_ids};
  LinkPairs pairs({directory}, graph.node_count, has_reverse_edges(info), options, findings, workspace);
  return write_link_pairs(graph, pairs, directory, output_directory, options, findings, workspace);
}

}  // namespace halograph
