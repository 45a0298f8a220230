#include "dataset/import/node_collector.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/error.h"
#include "dataset/import/columns.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

// The IDs of a block that the dictionary lacked when the block was parsed.
struct NewIds {
  uint64_t row_count = 0;
  std::vector<int64_t> integers;
  // Each with its line number.
  std::vector<std::pair<std::string, uint64_t>> texts;
};

// Why `text` is probably not a node ID, or an empty string.
std::string_view find_id_ambiguity(std::string_view text) {
  const std::string name = normalize_name(text.substr(0, 12));
  if (is_missing_value(text) || text.starts_with("---") || name == "total" || name == "totals" ||
      name == "grandtotal" || name == "sum") {
    return "may be a missing value or a total; remove the row";
  }
  return text.find_first_not_of("0123456789.- \t,;|") == std::string_view::npos &&
                 text.find_first_of(" \t,;|") != std::string_view::npos
             ? "has several numbers or a thousands separator; check --delimiter"
             : "";
}

}  // namespace

void NodeCollector::check_memory_limit(const Table& table, uint64_t integer_count,
                                       uint64_t text_count) const {
  const uint64_t byte_count = dictionary_.estimate_peak_memory_bytes(integer_count, text_count) +
                              Table::estimate_buffer_bytes(context_);
  if (byte_count > context_.memory_limit_bytes) {
    throw_error(ErrorCode::kResourceExhausted,
                "{}: the first {} node IDs need {} MiB, more than the memory limit of {} MiB; raise "
                "--memory-limit",
                table.get_path().native(), get_node_count(), (byte_count >> 20) + 1,
                context_.memory_limit_bytes >> 20);
  }
}

uint64_t NodeCollector::add_ids(const Table& table, std::span<const size_t> columns) {
  table.require_unambiguous_header();
  uint64_t row_count = 0;
  const auto parse_row = [&](const Row& row, NewIds& ids) {
    ++ids.row_count;
    for (const size_t column : columns) {
      const NodeKey key = dictionary_.parse_key(row, column);
      if (dictionary_.contains_key(key)) {
        continue;
      }
      if (key.text.empty()) {
        ids.integers.push_back(key.integer);
      } else {
        ids.texts.emplace_back(key.text, row.line_number);
      }
    }
  };
  const auto add_batch = [&](const NewIds& ids) {
    check_memory_limit(table, columns.empty() ? ids.row_count : ids.integers.size(), ids.texts.size());
    for (uint64_t index = 0; columns.empty() && index < ids.row_count; ++index) {
      dictionary_.add_key({static_cast<int64_t>(row_count + index)});
    }
    row_count += ids.row_count;
    for (const int64_t integer : ids.integers) {
      dictionary_.add_key({integer});
    }
    for (const auto& [text, line_number] : ids.texts) {
      add_text_id(table, text, line_number);
    }
  };
  table.read_rows<NewIds>(context_, parse_row, add_batch, std::vector(columns.begin(), columns.end()));
  if (columns.empty()) {
    table.require_no_inner_empty_row();
  }
  return row_count;
}

void NodeCollector::add_text_id(const Table& table, const std::string& text, uint64_t line_number) {
  if (!dictionary_.add_key({.text = text})) {
    return;
  }
  const auto describe_id = [&] {
    return fmt::format("{}: the node ID {}", table.describe_line(line_number), quote_text(text));
  };
  if (!is_utf8_line(text)) {
    throw_error(ErrorCode::kInvalidArgument, "{} has a line break or is not valid UTF-8", describe_id());
  }
  if (const std::string_view cause = find_id_ambiguity(text); !has_text_ids_ && !cause.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{} {}, or pass --text-ids", describe_id(), cause);
  }
  // An unsigned 64-bit integer, such as a hash, is text only because it exceeds int64_t.
  const bool is_large_integer = text[0] != '0' && text.find_first_not_of("0123456789") == std::string::npos;
  if (first_text_id_.empty() && !is_large_integer) {
    first_text_id_ = describe_id();
  }
  if (first_formatted_number_.empty() && text.find_first_not_of("0123456789") != std::string::npos &&
      text.find_first_not_of("0123456789.,'-/: \u00a0\u202f") == std::string::npos) {
    first_formatted_number_ = describe_id();
  }
}

void NodeCollector::check_spellings(const std::string& source) const {
  std::vector<std::pair<uint64_t, InputNodeId>> hashes;
  hashes.reserve(get_node_count() - dictionary_.get_integer_count());
  for (uint64_t node = dictionary_.get_integer_count(); node < get_node_count(); ++node) {
    hashes.emplace_back(compute_hash(fold_spelling(dictionary_.format_id(node))), node);
  }
  std::ranges::sort(hashes);
  const auto pair = std::ranges::adjacent_find(hashes, [&](const auto& left, const auto& right) {
    return left.first == right.first && fold_spelling(dictionary_.format_id(left.second)) ==
                                            fold_spelling(dictionary_.format_id(right.second));
  });
  if (pair != hashes.end()) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{}: the node IDs {} and {} differ only in letter case, Unicode form (such as a combining accent or "
        "a no-break space) or a final period; correct one, or pass --text-ids if they are two nodes",
        source, quote_text(dictionary_.format_id(pair[0].second)),
        quote_text(dictionary_.format_id(pair[1].second)));
  }
}

NodeDictionary NodeCollector::finish_dictionary(const std::string& source, IdOrigin origin) && {
  const uint64_t integer_count = dictionary_.get_integer_count();
  const std::string& suspect_id =
      integer_count * 2 >= get_node_count() ? first_text_id_ : first_formatted_number_;
  if (integer_count > 0 && !suspect_id.empty()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is not a plain integer, but {} of the {} IDs are; correct or remove the row, or pass "
                "--text-ids",
                suspect_id, integer_count, get_node_count());
  }
  dictionary_.finish_insertion();
  if (origin != IdOrigin::kNodeList && !has_text_ids_) {
    check_spellings(source);
    if (integer_count >= kMinEvidenceRowCount && dictionary_.find_node({-1}) == InputNodeId{0}) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{}: -1 is the only negative node ID, so it may mark a missing node or the end of the list; "
          "remove its rows, or pass --text-ids or --nodes if it is a node",
          source);
    }
    if (origin == IdOrigin::kEdges && !first_text_id_.empty()) {
      throw_error(
          ErrorCode::kInvalidArgument,
          "{} is text and no table lists every node, so a second header or a row of column types "
          "would become an edge; list the nodes with --nodes, or pass --text-ids if every row is an edge",
          first_text_id_);
    }
  }
  return std::move(dictionary_);
}

}  // namespace halograph
