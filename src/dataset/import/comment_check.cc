#include "dataset/import/comment_check.h"

#include <algorithm>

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

// `names` are prose unless they identify at least `min_match_count` columns.
bool has_conflicting_names(std::span<const std::string> names, size_t min_match_count,
                           const TableLayout& layout, const ColumnAliases& aliases) {
  const bool has_header = !layout.column_names.empty();
  size_t match_count = 0;
  bool has_conflict = false;
  for (size_t column = 0; column < layout.column_count; ++column) {
    const auto role = aliases.role_patterns.find(column);
    const auto is_match = [&](const std::string& name) {
      return (has_header && normalize_name(name) == normalize_name(layout.column_names[column])) ||
             (role != aliases.role_patterns.end() &&
              ColumnRole{"", "", role->second}.is_named_in({&name, 1}));
    };
    if (column < names.size() && is_match(names[column])) {
      ++match_count;
    } else if (std::ranges::any_of(names, is_match)) {
      ++match_count;
      has_conflict = true;
    } else {
      has_conflict |= has_header && column < names.size();
    }
  }
  return has_conflict && match_count >= min_match_count;
}

}  // namespace

bool is_conflicting_header(std::string_view comment, const TableLayout& layout, const TableFormat& format,
                           const ColumnAliases& aliases) {
  if (format.has_header == false || !format.is_known_header || layout.column_count < 2) {
    return false;
  }
  const std::vector<std::string>& header =
      layout.column_names.empty() ? aliases.part_names : layout.column_names;
  comment.remove_prefix(std::min(comment.find_first_not_of("#% \t"), comment.size()));
  const size_t colon_index = comment.find(':');
  for (const std::string_view text :
       {comment, colon_index == std::string_view::npos ? "" : comment.substr(colon_index + 1)}) {
    for (const char delimiter : {'\t', ',', ';', '|', kWhitespaceDelimiter}) {
      std::vector<std::string> names = split_names(std::string(text), delimiter);
      const size_t arrow_count = std::erase_if(names, is_arrow);
      if (names.size() != layout.column_count && names.size() + arrow_count != layout.column_count) {
        continue;
      }
      // Prose has spaces too, and words such as "node".
      const size_t min_match_count = delimiter == kWhitespaceDelimiter ? 2 : 0;
      if ((names != header && std::ranges::is_permutation(names, header)) ||
          (format.is_known_header(names) && has_conflicting_names(names, min_match_count, layout, aliases))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace halograph
