// Imports each node type and each relation as an untyped graph's table is imported, and then joins them.
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <map>

#include "common/error.h"
#include "dataset/format.h"
#include "dataset/import/columns.h"
#include "dataset/import/edge_writer.h"
#include "dataset/import/formats.h"
#include "dataset/import/node_collector.h"
#include "dataset/import/node_id_list.h"
#include "dataset/import/node_roles.h"
#include "dataset/import/pair_import.h"
#include "dataset/import/typed_files.h"
#include "dataset/import/typed_layout.h"
#include "dataset/input/feature_input.h"
#include "dataset/input/layout_files.h"
#include "dataset/input/node_sets.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

// Returns a selector of the column that is named after the type of each endpoint, such as road or road_id.
// Both are empty unless the names decide. Without this, two such columns would be taken by position.
std::array<std::string, 2> find_type_columns(const fs::path& path, const std::string& role,
                                             const TableOptions& options, const TypedFile& relation) {
  const auto matches_type = [&](size_t endpoint, const std::string& name) {
    return matches_name(name, normalize_name(relation.names[2 * endpoint]) + "(ids?)?");
  };
  if (relation.names.front() == relation.names.back()) {
    return {};
  }
  TableFormat format = make_table_format(role, options);
  format.is_known_header = [&](std::span<const std::string> fields) {
    return std::ranges::any_of(fields, [&](const std::string& name) {
      return matches_type(0, name) || matches_type(1, name) || is_default_endpoint_name(name);
    });
  };
  const Table table(path, std::move(format));
  const std::vector<std::string>& names = table.get_layout().column_names;
  std::array<std::string, 2> selectors;
  for (size_t column = 0; column < names.size(); ++column) {
    for (const size_t endpoint : {0, 1}) {
      if (matches_type(endpoint, names[column])) {
        if (!selectors[endpoint].empty()) {
          return {};
        }
        selectors[endpoint] = make_name_selector(names[column]);
      }
    }
  }
  return selectors[0].empty() || selectors[1].empty() ? std::array<std::string, 2>() : selectors;
}

// Equal integers in two types would hide swapped endpoints.
void check_endpoints_are_not_swapped(const EdgeTable& edges, const TypedFile& relation, const char* flags) {
  const std::string source_type = normalize_name(relation.names.front());
  const std::string destination_type = normalize_name(relation.names.back());
  const auto names_only = [&](size_t endpoint, const std::string& type, const std::string& other_type) {
    const size_t column = edges.endpoint_columns[endpoint];
    return has_column_name(edges.table, column, ".*" + type + ".*") &&
           !has_column_name(edges.table, column, ".*" + other_type + ".*") &&
           !is_default_endpoint_name(edges.table.get_layout().column_names[column]);
  };
  if (names_only(0, destination_type, source_type) || names_only(1, source_type, destination_type)) {
    edges.table.refuse_table(
        ": the columns {} are a {} and a {} by their positions, but not by their names; select them with {}",
        describe_columns(edges.table, edges.endpoint_columns), relation.names.front(), relation.names.back(),
        flags);
  }
}

class TypedImporter {
 public:
  TypedImporter(const fs::path& directory, const ImportOptions& options, ImportContext& context)
      : options_(options.tables),
        context_(context),
        schema_(context.findings.schema),
        files_(find_typed_files(directory)) {
    validate_typed_flags(options_, files_);
    validate_pair_flags(options_, context_);
    if (!context.assignment_file.empty() || !options.ogb_split_name.empty()) {
      throw_error(ErrorCode::kInvalidArgument, "a typed graph supports neither --assignment nor --ogb-split");
    }
    select_target(options.target);
  }

  void import_graph() {
    for (const TypedFile& file : files_.node_types) {
      import_node_type(file);
    }
    if (target_.empty()) {
      infer_target_type();
    }
    std::map<std::string, std::pair<Relation, fs::path>> relations;
    for (const TypedFile& file : files_.relations) {
      const Relation relation{
          file.names[1],
          {schema_.find_node_type(file.names[0]).value(), schema_.find_node_type(file.names[2]).value()}};
      relations[file.key] = {relation, file.has_arrays ? select_edge_arrays(file) : import_edges(file)};
      if (const auto [source, destination] = relation.endpoint_types;
          context_.is_undirected && source != destination) {
        const std::string name = relation.name.starts_with(kReverseRelationPrefix)
                                     ? relation.name.substr(kReverseRelationPrefix.size())
                                     : fmt::format("{}{}", kReverseRelationPrefix, relation.name);
        if (!is_valid_type_name(name)) {
          throw_error(ErrorCode::kInvalidArgument, "the name of the reverse relation {} exceeds {} bytes",
                      name, kMaxTypeNameBytes);
        }
        relations.try_emplace(fmt::format("{}__{}__{}", file.names[2], name, file.names[0]),
                              Relation{name, {destination, source}}, fs::path());
      }
    }
    std::vector<fs::path> directories;
    for (const auto& [key, entry] : relations) {
      schema_.relations.push_back(entry.first);
      directories.push_back(entry.second);
    }
    schema_.target_relation = schema_.find_relation(target_);
    schema_.target_type = schema_.find_node_type(target_).value_or(0);
    join_typed_layouts(directories, context_);
    context_.findings.has_distinct_node_ids = context_.findings.are_endpoint_ids_checked = true;
  }

 private:
  static std::vector<std::string> list_keys(std::span<const TypedFile> files) {
    std::vector<std::string> keys(files.size());
    std::ranges::transform(files, keys.begin(), &TypedFile::key);
    return keys;
  }

  // Leaves target_ empty if it is the node type whose table turns out to have labels.
  void select_target(const std::string& given_target) {
    const std::string labeled_key = find_labeled_key(options_);
    target_ = given_target.empty() ? labeled_key : given_target;
    if (!labeled_key.empty() && labeled_key != target_) {
      throw_error(ErrorCode::kInvalidArgument, "the target is {}, but the flags select labels of {}", target_,
                  labeled_key);
    }
    std::vector<TypedFile> candidates = files_.relations;
    std::erase_if(candidates,
                  [](const TypedFile& file) { return !file.has_arrays || !has_pair_files(file.path); });
    const bool needs_pairs =
        context_.is_link_prediction || !options_.pairs_file.empty() ||
        (labeled_key.empty() &&
         std::ranges::any_of(options_.edge_label_columns,
                             [](const std::string& selector) { return !selector.ends_with(kNoColumn); }));
    if (needs_pairs && candidates.empty()) {
      candidates = files_.relations;
    }
    if (target_.empty() && candidates.size() == 1) {
      target_ = candidates[0].key;
    }
    const auto has_target = [&](std::span<const TypedFile> files) {
      return std::ranges::count(files, target_, &TypedFile::key) > 0;
    };
    if (target_.empty() ? !candidates.empty()
                        : !has_target(files_.relations) && (needs_pairs || !has_target(files_.node_types))) {
      throw_error(
          ErrorCode::kInvalidArgument, "--target is {:?}, expected one of the {}relations {}", target_,
          needs_pairs || target_.empty()
              ? ""
              : fmt::format("node types {} or of the ", fmt::join(list_keys(files_.node_types), ", ")),
          fmt::join(list_keys(files_.relations), ", "));
    }
  }

  void infer_target_type() {
    std::vector<std::string> labeled_types;
    for (size_t type = 0; type < schema_.node_types.size(); ++type) {
      const fs::path& directory = context_.findings.type_directories[type];
      if (schema_.node_types.size() == 1 || fs::exists(directory / kSeriesInputName) ||
          (!context_.has_series && fs::exists(directory / LabelKind().file_name))) {
        labeled_types.push_back(schema_.node_types[type].name);
      }
    }
    if (labeled_types.size() != 1) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} of the node types {} have recognized targets, expected 1; pass --target TYPE, or select "
          "the labels with --label-columns TYPE:COLUMN",
          labeled_types.size(), fmt::join(list_keys(files_.node_types), ", "));
    }
    target_ = labeled_types[0];
  }

  ImportContext make_table_context(const char* directory_name, const TypedFile& file) const {
    ImportContext context = context_;
    context.output_directory /= fs::path(directory_name) / file.key;
    fs::create_directories(context.output_directory);
    context.findings = {};
    context.known_vocabularies = {};
    context.model_endpoint_columns = {};
    return context;
  }

  void import_node_table(const TypedFile& file, ImportContext& context) {
    const bool may_have_targets = (target_.empty() || target_ == file.key) && !context_.has_series;
    const TableOptions options = select_node_options(options_, file, may_have_targets);
    context.ignores_labels |= !may_have_targets;
    context.is_link_prediction = false;
    context.selects_features = !options.feature_columns.empty();
    const std::string prefix = file.key + ':';
    for (const auto& [column, categories] : context_.known_vocabularies.nodes) {
      if (column.starts_with(prefix)) {
        context.known_vocabularies.nodes.push_back({column.substr(prefix.size()), categories});
      }
    }
    const NodeTable table = open_table("nodes", file.path, options, context);
    NodeCollector collector(options.has_text_ids, context);
    if (collector.add_ids(table.table, table.get_id_columns()) == 0) {
      table.table.refuse_table(" has no data rows");
    }
    const NodeSet& nodes = node_sets_.back().emplace(
        std::move(collector).finish_dictionary(file.path, IdOrigin::kNodeList), file.path);
    nodes.dictionary.write_ids(context.output_directory / kNodeIdsFileName);
    import_node_tables(options, nodes, context);
    if (context.has_output("train_index.npy") && !context.has_output("labels.npy") && target_ == file.key) {
      table.table.refuse_table(" has a split, but no recognized labels; select them with --label-columns");
    }
    if (!context.has_output(kNodeFeatures.file_name)) {
      NpyWriter<float>(context.output_directory / kNodeFeatures.file_name)
          .finish_file({nodes.dictionary.get_node_count(), 0});
    }
    for (const auto& [column, categories] : context.findings.vocabularies.nodes) {
      context_.findings.vocabularies.nodes.push_back({prefix + column, categories});
    }
    for (std::string& name : context.findings.feature_names) {
      name.insert(0, prefix);
    }
  }

  void import_node_type(const TypedFile& file) {
    ImportContext context = make_table_context("nodes", file);
    node_sets_.emplace_back();
    if (!file.has_arrays) {
      import_node_table(file, context);
      reserve_dictionary_memory(node_sets_.back().value());
    }
    const fs::path& directory = file.has_arrays ? file.path : context.output_directory;
    const NpyReader features(directory / kNodeFeatures.file_name);
    node_count_ += features.get_row_count();
    if (features.get_row_count() == 0 || features.get_row_count() > kMaxNodeCount ||
        node_count_ > kMaxNodeCount || features.get_column_count() > kMaxFeatureCount) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} has {} nodes with {} features, expected at least 1 node, at most {} in all types, and at "
          "most {} features",
          file.path.native(), features.get_row_count(), features.get_column_count(), kMaxNodeCount,
          kMaxFeatureCount);
    }
    if (context_.check_node_count) {
      context_.check_node_count(node_count_);
    }
    if (file.has_arrays && fs::exists(directory / kNodeIdsFileName)) {
      check_node_ids_are_distinct(directory, features.get_row_count());
    }
    schema_.append_node_type(file.key, features.get_row_count(), features.get_column_count());
    append_notes(context.findings);
    context.findings.has_distinct_node_ids = !file.has_arrays;
    context_.findings.type_directories.push_back(directory);
    context_.findings.type_findings.push_back(std::move(context.findings));
  }

  void append_notes(ImportFindings& findings) {
    std::ranges::move(std::exchange(findings.notes, {}), std::back_inserter(context_.findings.notes));
  }

  // The later tables have only the rest of the limit.
  void reserve_dictionary_memory(const NodeSet& nodes) {
    context_.memory_limit_bytes -=
        std::min(context_.memory_limit_bytes / 2, nodes.dictionary.estimate_memory_bytes());
  }

  std::array<EndpointNodes, 2> get_endpoint_nodes(const TypedFile& file) {
    const auto get_nodes = [&](const std::string& name) {
      const NodeTypeId type = schema_.find_node_type(name).value();
      if (!node_sets_[type]) {
        const NodeIdList ids = list_layout_ids(context_.findings.type_directories[type]);
        reserve_dictionary_memory(
            node_sets_[type].emplace(read_node_dictionary(ids, context_), ids.directory));
      }
      return EndpointNodes{node_sets_[type].value().dictionary, node_sets_[type].value().source};
    };
    return {get_nodes(file.names.front()), get_nodes(file.names.back())};
  }

  void import_pairs(const TypedFile& file, TableOptions options, ImportContext& context) {
    const bool has_selectors = !options.pair_columns.empty();
    if (!has_selectors) {
      const auto [source, destination] = find_type_columns(options.pairs_file, "pairs", options, file);
      options.pair_columns = source.empty() ? options.pair_columns : std::vector{source, destination};
    }
    const EdgeTable pairs =
        open_pair_table(options, {.endpoint_columns = context.findings.endpoint_columns}, context);
    if (!has_selectors) {
      check_endpoints_are_not_swapped(pairs, file, "--pair-columns");
    }
    EdgeWriter writer(get_endpoint_nodes(file), context, /*writes_pairs=*/true);
    writer.append_table(pairs, options);
    writer.finish_files();
    context_.findings.pair_source = options.pairs_file;
  }

  // Returns the directory of the relation's layout, as import_edges does.
  fs::path select_edge_arrays(const TypedFile& file) {
    if (file.key != target_ || options_.pairs_file.empty()) {
      return file.path;
    }
    ImportContext context = make_table_context("edges", file);
    if (!fs::exists(file.path / kPairIndexInputName)) {
      context_.findings.edge_label_directory = file.path;
    }
    link_graph_files(file.path, context.output_directory);
    import_pairs(file, select_edge_options(options_, file, /*may_have_targets=*/true), context);
    append_notes(context.findings);
    return context.output_directory;
  }

  fs::path import_edges(const TypedFile& file) {
    const bool is_target = file.key == target_;
    ImportContext context = make_table_context("edges", file);
    context.is_link_prediction &= is_target;
    TableOptions options = select_edge_options(options_, file, is_target);
    const bool has_selectors = !options.source_column.empty() || !options.destination_column.empty();
    if (!has_selectors) {
      std::tie(options.source_column, options.destination_column) =
          std::tuple_cat(find_type_columns(file.path, "edges", options, file));
    }
    const EdgeTable edges = open_edge_table(options, context);
    if (!has_selectors) {
      check_endpoints_are_not_swapped(edges, file, "--source-column and --destination-column");
    }
    EdgeWriter writer(get_endpoint_nodes(file), context, /*writes_pairs=*/false);
    writer.append_table(edges, options);
    writer.finish_files();
    if (!options.pairs_file.empty()) {
      import_pairs(file, options, context);
    }
    if (is_target) {
      ImportFindings& findings = context_.findings;
      findings.pair_source = options.pairs_file.empty() ? file.path : options.pairs_file;
      findings.edge_label_directory = context.findings.edge_label_directory;
      findings.link_label_column = context.findings.link_label_column;
      findings.possible_split_columns = context.findings.possible_split_columns;
    }
    append_notes(context.findings);
    return context.output_directory;
  }

  const TableOptions& options_;
  ImportContext& context_;
  GraphSchema& schema_;
  const TypedFiles files_;
  std::string target_;
  uint64_t node_count_ = 0;
  // By node type. That of arrays is read only if a table refers to it.
  std::deque<std::optional<NodeSet>> node_sets_;
};

}  // namespace

void import_typed_graph(const fs::path& directory, const ImportOptions& options, ImportContext& context) {
  TypedImporter(directory, options, context).import_graph();
}

}  // namespace halograph
