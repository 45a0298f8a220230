#include "dataset/import/comment_check.h"

#include <algorithm>

#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

// With kWhitespaceDelimiter, every other delimiter separates names too.
std::vector<std::string> split_names(std::string text, char delimiter) {
  if (delimiter == kWhitespaceDelimiter) {
    std::ranges::replace_if(text, [](char byte) { return byte == ',' || byte == ';' || byte == '|'; }, ' ');
  }
  std::vector<std::string> names = split_fields(trim_spaces(text), delimiter);
  names.resize(count_used_fields(names));
  return names;
}

// One way to read a comment as column names. A title such as "u -> v" names only the first columns.
struct HeaderCandidate {
  std::vector<std::string> names;
  bool is_space_delimited = false;
  bool is_known = false;
  // As in SelectionCheck.
  bool may_be_prose = false;
  // The comment of a node table has a key, as in "classes: red,blue".
  bool may_be_metadata = false;
};

std::vector<HeaderCandidate> list_header_candidates(std::string_view comment, const TableLayout& layout,
                                                    const TableFormat& format) {
  std::vector<HeaderCandidate> candidates;
  if (format.has_header == false || !format.is_known_header || layout.column_count < 2) {
    return candidates;
  }
  comment.remove_prefix(std::min(comment.find_first_not_of("#% \t"), comment.size()));
  const size_t prefix_end = comment.find_first_of(":=");
  const auto add_candidate = [&](std::string_view text, char delimiter) {
    const bool is_space_delimited = delimiter == kWhitespaceDelimiter;
    std::vector<std::string> names = split_names(std::string(text), delimiter);
    const size_t arrow_count = std::erase_if(names, is_arrow);
    if (names.size() > layout.column_count) {
      // A unit, as in "weight (km)", is no column.
      std::erase_if(names,
                    [](const std::string& name) { return name.starts_with('(') && name.ends_with(')'); });
    }
    if (names.size() != layout.column_count && names.size() + arrow_count != layout.column_count) {
      return;
    }
    // Names with a number are a disabled row or prose, unless they identify the columns.
    const auto is_value = [&](const std::string& name) {
      return parse_number(name) && std::ranges::count(layout.column_names, name) == 0;
    };
    const bool is_known = format.is_known_header(names);
    const auto is_known_alone = [&](const std::string& name) { return format.is_known_header({&name, 1}); };
    const bool may_be_prose = (is_space_delimited || trim_spaces(text).find(' ') != std::string_view::npos) &&
                              (!is_known || std::ranges::count_if(names, is_known_alone) == 1);
    if ((is_known && !may_be_prose) || std::ranges::none_of(names, is_value)) {
      candidates.push_back({std::move(names), is_space_delimited, is_known, may_be_prose,
                            prefix_end != std::string_view::npos && format.role != "edges"});
    }
  };
  const std::string suffix(prefix_end == std::string_view::npos ? "" : comment.substr(prefix_end + 1));
  for (const char delimiter : {'\t', ',', ';', '|', kWhitespaceDelimiter}) {
    // The words of a prefix before known names are no columns.
    if (delimiter != kWhitespaceDelimiter || !format.is_known_header(split_names(suffix, delimiter))) {
      add_candidate(comment, delimiter);
    }
    add_candidate(suffix, delimiter);
  }
  return candidates;
}

// The key in ColumnAliases::columns_by_name.
std::string make_name_key(const std::string& name) {
  const std::string key = normalize_name(name);
  return key.empty() ? name : key;
}

struct NameMatches {
  // The names that belong to their own column, and those that belong only to another.
  size_t same_column_count = 0;
  size_t other_column_count = 0;
};

NameMatches match_names(std::span<const std::string> names, const ColumnAliases& aliases,
                        bool uses_role_patterns) {
  NameMatches matches;
  for (size_t column = 0; column < names.size(); ++column) {
    const auto entry = aliases.columns_by_name.find(make_name_key(names[column]));
    bool has_match = entry != aliases.columns_by_name.end();
    bool is_same_column = has_match && entry->second.contains(column);
    for (const auto& [role_column, pattern] : aliases.role_patterns) {
      const ColumnRole role{"", "", pattern};
      // A second name of a role, as in "source to destination", does not move the role.
      if (uses_role_patterns && role.is_named_in(names.subspan(column, 1)) &&
          (role_column == column || role_column >= names.size() ||
           !role.is_named_in(names.subspan(role_column, 1)))) {
        has_match = true;
        is_same_column = role_column == column;
      }
    }
    if (has_match) {
      ++(is_same_column ? matches.same_column_count : matches.other_column_count);
    }
  }
  return matches;
}

bool has_sampled_value(std::span<const std::string> names, const TableLayout& layout) {
  return std::ranges::any_of(layout.sample_rows, [&](const std::vector<std::string>& row) {
    return !std::ranges::equal(names, row, std::ranges::not_equal_to());
  });
}

bool has_conflicting_names(const HeaderCandidate& candidate, bool is_preamble, bool is_below_header_line,
                           const TableLayout& layout, const ColumnAliases& aliases) {
  const std::vector<std::string>& names = candidate.names;
  if (const auto order = aliases.name_orders.find({names.begin(), names.end()});
      order != aliases.name_orders.end() && order->second != names) {
    return true;
  }
  const bool is_known = candidate.is_known;
  const NameMatches matches = match_names(names, aliases, is_known);
  // Prose has spaces too, and words such as "node".
  const size_t min_match_count =
      candidate.is_space_delimited ? (is_known ? 2 : layout.column_count) : (is_known ? 0 : 2);
  const bool is_header = matches.same_column_count + matches.other_column_count >= min_match_count;
  if (is_header && matches.other_column_count > 0) {
    return true;
  }
  // Part files with different headers are refused.
  const bool has_other_names = !is_below_header_line && matches.same_column_count < names.size();
  if (!layout.column_names.empty()) {
    return is_header && is_known && has_other_names;
  }
  if (!aliases.changes_selection || names.size() < layout.column_count) {
    return false;
  }
  const auto is_recorded = [&](const std::string& name) {
    return aliases.columns_by_name.contains(make_name_key(name));
  };
  try {
    return aliases.changes_selection(names, candidate.may_be_prose) ||
           (has_other_names && !candidate.may_be_prose && std::ranges::any_of(names, is_recorded));
  } catch (const Error&) {
    // Most prose, metadata and disabled rows would be refused as a header too.
    return !candidate.is_space_delimited && !candidate.may_be_prose &&
           (is_known || (is_preamble && !candidate.may_be_metadata && !has_sampled_value(names, layout)));
  }
}

}  // namespace

void ColumnAliases::add_part_names(std::span<const std::string> comments, const TableLayout& layout,
                                   const TableFormat& format) {
  const bool is_first_part = columns_by_name.empty();
  const auto add_names = [&](const HeaderCandidate& candidate) {
    const std::vector<std::string>& names = candidate.names;
    name_orders.try_emplace({names.begin(), names.end()}, names);
    if (is_first_part && !candidate.may_be_prose) {
      std::map<std::string, std::set<size_t>> columns;
      for (size_t column = 0; column < names.size(); ++column) {
        columns[make_name_key(names[column])].insert(column);
      }
      columns_by_name.merge(columns);
    }
  };
  add_names({layout.column_names});
  for (const std::string& comment : comments) {
    std::ranges::for_each(list_header_candidates(comment, layout, format), add_names);
  }
}

bool is_conflicting_header(std::string_view comment, bool is_preamble, bool is_below_header_line,
                           const TableLayout& layout, const TableFormat& format,
                           const ColumnAliases& aliases) {
  return std::ranges::any_of(
      list_header_candidates(comment, layout, format), [&](const HeaderCandidate& candidate) {
        return has_conflicting_names(candidate, is_preamble, is_below_header_line, layout, aliases);
      });
}

}  // namespace halograph
