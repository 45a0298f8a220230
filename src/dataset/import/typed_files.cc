#include "dataset/import/typed_files.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/formats.h"
#include "dataset/import/part_files.h"

namespace halograph {
namespace {

namespace fs = std::filesystem;

using Selectors = std::vector<std::string>;

Selectors split_text(const std::string& text, std::string_view separator) {
  Selectors parts;
  return text.empty() ? parts : boost::iter_split(parts, text, boost::first_finder(separator));
}

// The file name without its extensions.
std::string get_key(const fs::path& path) {
  const std::string name = path.filename();
  return name.substr(0, name.find('.'));
}

std::vector<TypedFile> list_typed_files(const fs::path& directory, size_t name_count, size_t max_count,
                                        const char* array_name) {
  const char* pattern = name_count == 1 ? "TYPE.csv" : "SOURCE__RELATION__DESTINATION.csv";
  if (!fs::is_directory(directory)) {
    throw_error(ErrorCode::kInvalidArgument, "a typed graph needs the directory {}, with files {}",
                directory.native(), pattern);
  }
  std::vector<TypedFile> files;
  for (const fs::path& path : list_part_files(directory)) {
    files.push_back({get_key(path), path, fs::exists(path / array_name), split_text(get_key(path), "__")});
    if (files.back().names.size() != name_count ||
        !std::ranges::all_of(files.back().names, is_valid_type_name)) {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: expected {}, where each name has at most {} ASCII letters and digits, with single "
                  "underscores between them",
                  path.native(), pattern, kMaxTypeNameBytes);
    }
    if (path.extension() == ".parquet") {
      throw_error(ErrorCode::kInvalidArgument,
                  "{}: import Parquet files with prepare_parquet of the halograph Python package",
                  path.native());
    }
  }
  std::ranges::sort(files, {}, &TypedFile::key);
  if (const auto file = std::ranges::adjacent_find(files, {}, &TypedFile::key); file != files.end()) {
    throw_error(ErrorCode::kInvalidArgument, "{} and {} both describe {}; remove one", file->path.native(),
                file[1].path.native(), file->key);
  }
  if (files.size() > max_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} entries, expected at most {}", directory.native(),
                files.size(), max_count);
  }
  return files;
}

// Empty if the selector has none.
std::string get_selector_key(const std::string& selector) {
  const size_t length = selector.find(':');
  const bool selects_column = (selector.starts_with(kNamePrefix) || selector.starts_with(kPositionPrefix));
  return length == std::string::npos || selects_column ? "" : selector.substr(0, length);
}

// Those with `key`, without it. If there are none and the table `takes_defaults`, those without any key.
Selectors select_table_columns(const Selectors& selectors, const std::string& key, bool takes_defaults) {
  Selectors own_selectors;
  Selectors default_selectors;
  for (const std::string& selector : selectors) {
    if (get_selector_key(selector) == key) {
      own_selectors.push_back(selector.substr(key.size() + 1));
    } else if (takes_defaults && get_selector_key(selector).empty()) {
      default_selectors.push_back(selector);
    }
  }
  return own_selectors.empty() ? default_selectors : own_selectors;
}

// The flag of one column has a comma-separated selector for each table.
std::string select_table_column(const std::string& text, const std::string& key, bool takes_defaults) {
  const Selectors selectors = select_table_columns(split_text(text, ","), key, takes_defaults);
  if (selectors.size() > 1) {
    throw_error(ErrorCode::kInvalidArgument, "{:?} selects {} columns of {}, expected 1", text,
                selectors.size(), key);
  }
  return selectors.empty() ? "" : selectors[0];
}

void validate_keys(std::string_view flag, const Selectors& selectors, std::span<const TypedFile> files,
                   bool needs_key) {
  Selectors keys(files.size());
  std::ranges::transform(files, keys.begin(), &TypedFile::key);
  for (const std::string& selector : selectors) {
    const std::string key = get_selector_key(selector);
    const auto file = std::ranges::find(files, key, &TypedFile::key);
    if (key.empty() ? needs_key && selector != kNoColumn : file == files.end()) {
      throw_error(ErrorCode::kInvalidArgument, "{} has {:?}, expected KEY:COLUMN with one of the keys {}",
                  flag, selector, fmt::join(keys, ", "));
    }
    if (!key.empty() && file->has_arrays) {
      throw_error(ErrorCode::kInvalidArgument, "{} has {:?}, but {} has arrays, and no columns", flag,
                  selector, file->path.native());
    }
  }
}

// Keeps the flags that describe the syntax of all tables.
TableOptions clear_column_options(TableOptions options) {
  options.pairs_file.clear();
  options.source_column = options.destination_column = options.weight_column = options.id_column =
      options.split_column = options.edge_split_column = options.sample_weight_column = "";
  options.pair_columns = options.feature_columns = options.label_columns = options.edge_label_columns =
      options.categorical_columns = options.ignored_columns = {};
  return options;
}

}  // namespace

bool is_typed_input(const fs::path& path) {
  return fs::is_directory(path / "edges") &&
         std::ranges::any_of(list_part_files(path / "edges"), [](const fs::path& entry) {
           const Selectors names = split_text(get_key(entry), "__");
           return names.size() == 3 && std::ranges::count(names, "") == 0;
         });
}

TypedFiles find_typed_files(const fs::path& directory) {
  TypedFiles files{list_typed_files(directory / "nodes", 1, kMaxNodeTypeCount, "features.npy"),
                   list_typed_files(directory / "edges", 3, kMaxRelationCount / 2, "edge_index.npy")};
  for (const TypedFile& relation : files.relations) {
    for (const std::string& name : {relation.names.front(), relation.names.back()}) {
      if (std::ranges::count(files.node_types, name, &TypedFile::key) == 0) {
        throw_error(ErrorCode::kInvalidArgument,
                    "{0} has the node type {1}, but {2} has no {1}.csv; list the IDs of its nodes there",
                    relation.path.native(), name, (directory / "nodes").native());
      }
    }
  }
  return files;
}

void validate_typed_flags(const TableOptions& options, const TypedFiles& files) {
  for (const auto& [flag, is_given] : {std::pair("--edges", !options.edges_file.empty()),
                                       {"--nodes", !options.nodes_file.empty()},
                                       {"--features", !options.features_file.empty()},
                                       {"--labels", !options.labels_file.empty()},
                                       {"--splits", !options.splits_file.empty()},
                                       {"--train-ids", !options.train_ids_file.empty()},
                                       {"--valid-ids", !options.validation_ids_file.empty()},
                                       {"--test-ids", !options.test_ids_file.empty()},
                                       {"--feature-names", !options.feature_names_file.empty()},
                                       {"--label-names", !options.label_names_file.empty()},
                                       {"--feature-id-column", !options.feature_id_column.empty()},
                                       {"--feature-format", !options.feature_format.empty()},
                                       {"--array-rows", !options.array_rows.empty()},
                                       {"--edge-feature-columns", !options.edge_feature_columns.empty()},
                                       {"--pair-feature-columns", !options.pair_feature_columns.empty()}}) {
    if (is_given) {
      throw_error(ErrorCode::kInvalidArgument, "a typed graph does not support {}", flag);
    }
  }
  std::vector<TypedFile> all_files = files.node_types;
  std::ranges::copy(files.relations, std::back_inserter(all_files));
  const bool has_several_types = files.node_types.size() > 1;
  validate_keys("--feature-columns", options.feature_columns, files.node_types, has_several_types);
  validate_keys("--categorical-columns", options.categorical_columns, files.node_types, has_several_types);
  validate_keys("--label-columns", options.label_columns, files.node_types, has_several_types);
  validate_keys("--ignore-columns", options.ignored_columns, all_files, has_several_types);
  validate_keys("--id-column", split_text(options.id_column, ","), files.node_types, /*needs_key=*/false);
  validate_keys("--split-column", split_text(options.split_column, ","), files.node_types,
                /*needs_key=*/false);
  validate_keys("--sample-weight-column", split_text(options.sample_weight_column, ","), all_files,
                /*needs_key=*/false);
  validate_keys("--edge-label-columns", options.edge_label_columns, files.relations, /*needs_key=*/false);
  for (const auto& [flag, text] : {std::pair("--source-column", options.source_column),
                                   {"--destination-column", options.destination_column},
                                   {"--weight-column", options.weight_column},
                                   {"--edge-split-column", options.edge_split_column}}) {
    validate_keys(flag, split_text(text, ","), files.relations, /*needs_key=*/false);
  }
}

std::string find_labeled_key(const TableOptions& options) {
  std::string labeled_key;
  for (const Selectors& selectors : {options.label_columns, options.edge_label_columns}) {
    for (const std::string& selector : selectors) {
      const std::string key = get_selector_key(selector);
      if (key.empty() || selector.substr(key.size() + 1) == kNoColumn) {
        continue;
      }
      if (!labeled_key.empty() && key != labeled_key) {
        throw_error(ErrorCode::kInvalidArgument,
                    "the flags select labels of both {} and {}, expected one node type or relation",
                    labeled_key, key);
      }
      labeled_key = key;
    }
  }
  return labeled_key;
}

TableOptions select_node_options(const TableOptions& options, const TypedFile& file, bool may_have_targets) {
  TableOptions result = clear_column_options(options);
  result.nodes_file = file.path;
  result.id_column = select_table_column(options.id_column, file.key, /*takes_defaults=*/true);
  for (const auto member : {&TableOptions::feature_columns, &TableOptions::categorical_columns,
                            &TableOptions::ignored_columns, &TableOptions::label_columns}) {
    result.*member = select_table_columns(options.*member, file.key, /*takes_defaults=*/true);
  }
  for (const auto member : {&TableOptions::split_column, &TableOptions::sample_weight_column}) {
    result.*member = select_table_column(options.*member, file.key, may_have_targets);
  }
  return result;
}

TableOptions select_edge_options(const TableOptions& options, const TypedFile& file, bool may_have_targets) {
  TableOptions result = clear_column_options(options);
  result.edges_file = file.path;
  for (const auto member :
       {&TableOptions::source_column, &TableOptions::destination_column, &TableOptions::weight_column}) {
    result.*member = select_table_column(options.*member, file.key, /*takes_defaults=*/true);
  }
  for (const std::string& selector :
       select_table_columns(options.ignored_columns, file.key, /*takes_defaults=*/false)) {
    result.ignored_columns.push_back("edges:" + selector);
  }
  if (!may_have_targets) {
    result.edge_label_columns = {std::string(kNoColumn)};
    return result;
  }
  result.pairs_file = options.pairs_file;
  result.pair_columns = options.pair_columns;
  result.edge_label_columns =
      select_table_columns(options.edge_label_columns, file.key, /*takes_defaults=*/true);
  for (const auto member : {&TableOptions::edge_split_column, &TableOptions::sample_weight_column}) {
    result.*member = select_table_column(options.*member, file.key, /*takes_defaults=*/true);
  }
  return result;
}

}  // namespace halograph
