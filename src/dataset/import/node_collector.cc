#include "dataset/import/node_collector.h"

#include "common/error.h"
#include "dataset/import/fields.h"

namespace halograph {
namespace {

// The IDs of a block that the dictionary lacked when the block was parsed.
struct NewIds {
  uint64_t row_count = 0;
  std::vector<int64_t> integers;
  std::vector<std::string> texts;
  uint64_t first_text_line = 0;
};

}  // namespace

void NodeCollector::check_text_id(const Row& row, size_t column) const {
  const std::string_view text = row.fields[column];
  if (!is_valid_utf8(text)) {
    row.throw_field_error(column, "is not valid UTF-8; save the file as UTF-8");
  }
  if (!has_text_ids_ && text.find_first_of(" \t,;|") != std::string_view::npos &&
      text.find_first_not_of("0123456789.- \t,;|") == std::string_view::npos) {
    row.throw_field_error(column,
                          "has several numbers or a thousands separator; expected one node ID (check "
                          "--delimiter, or pass --text-ids)");
  }
}

void NodeCollector::check_memory_limit(const Table& table) const {
  const uint64_t byte_count = dictionary_.estimate_peak_memory_bytes();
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
        check_text_id(row, column);
        ids.first_text_line = ids.texts.empty() ? row.line_number : ids.first_text_line;
        ids.texts.emplace_back(key.text);
      }
    }
  };
  table.read_rows<NewIds>(context_, parse_row, [&](const NewIds& ids) {
    for (uint64_t index = 0; columns.empty() && index < ids.row_count; ++index) {
      dictionary_.add_key({static_cast<int64_t>(row_count + index)});
    }
    row_count += ids.row_count;
    for (const int64_t integer : ids.integers) {
      dictionary_.add_key({integer});
    }
    for (const std::string& text : ids.texts) {
      dictionary_.add_key({.text = text});
    }
    if (first_text_id_.empty() && !ids.texts.empty()) {
      first_text_id_ = fmt::format("{}, line {}: the node ID {}", table.get_path().native(),
                                   ids.first_text_line, quote_text(ids.texts[0]));
    }
    check_memory_limit(table);
  });
  return row_count;
}

NodeDictionary NodeCollector::finish_dictionary() && {
  const uint64_t integer_count = dictionary_.get_integer_count();
  if (!first_text_id_.empty() && integer_count * 2 >= get_node_count()) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} is not a plain integer, but {} of the {} IDs are; correct or remove the row, or pass "
                "--text-ids",
                first_text_id_, integer_count, get_node_count());
  }
  dictionary_.finish_insertion();
  return std::move(dictionary_);
}

}  // namespace halograph
