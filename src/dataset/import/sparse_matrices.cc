#include "dataset/import/sparse_matrices.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "common/error.h"
#include "dataset/format.h"
#include "dataset/import/fields.h"
#include "dataset/import/node_matrix_writer.h"
#include "dataset/import/table.h"
#include "dataset/import/text_file.h"
#include "dataset/npy.h"

namespace halograph {
namespace {

constexpr size_t kEntriesPerChunk = 1 << 16;

class AdjacencyWriter {
 public:
  explicit AdjacencyWriter(const ImportContext& context)
      : weights_path_(context.output_directory / "edge_weight.npy"),
        endpoint_file_(context.output_directory / "edge_index.npy"),
        weight_file_(weights_path_),
        has_weights_(context.keeps_unit_weights) {}

  void append_entries(std::span<const MatrixEntry> entries) {
    std::vector<uint32_t> endpoints;
    std::vector<float> weights;
    for (const MatrixEntry& entry : entries) {
      if (entry.value != 0) {
        endpoints.insert(endpoints.end(), {entry.row, entry.column});
        weights.push_back(entry.value);
        has_weights_ |= entry.value != 1;
      }
    }
    endpoint_file_.append_values(endpoints);
    weight_file_.append_values(weights);
  }

  void finish_files(ImportFindings& findings) const {
    findings.has_unit_weights = !has_weights_;
    const uint64_t edge_count = weight_file_.get_appended_count();
    endpoint_file_.finish_file({2, edge_count}, /*is_fortran_order=*/true);
    weight_file_.finish_file({edge_count});
    if (!has_weights_) {
      std::filesystem::remove(weights_path_);
    }
  }

 private:
  std::filesystem::path weights_path_;
  NpyWriter<uint32_t> endpoint_file_;
  NpyWriter<float> weight_file_;
  bool has_weights_;
};

// The elements of one member of an archive, in order.
template <typename T>
class MemberReader {
 public:
  MemberReader(const NpzFile& archive, const std::string& name, const ImportContext& context)
      : description_(fmt::format("{} in {}", name, archive.get_path().native())),
        array_(archive.extract_member(name, name, context)) {
    std::filesystem::remove(array_.get_path());
  }

  uint64_t get_size() const { return array_.get_row_count() * array_.get_column_count(); }

  T read_value() {
    if (position_ == get_size()) {
      throw_error(ErrorCode::kInvalidArgument, "{} has only {} elements", description_, get_size());
    }
    if (position_ % kEntriesPerChunk == 0) {
      chunk_.resize(std::min(kEntriesPerChunk, get_size() - position_));
      array_.read_elements(position_, std::span(chunk_));
    }
    return chunk_[position_++ % kEntriesPerChunk];
  }

  T read_value(T minimum, T maximum) {
    const T value = read_value();
    if (value < minimum || value > maximum) {
      throw_error(ErrorCode::kInvalidArgument, "{}: element {} is {}, expected {} to {}", description_,
                  position_ - 1, value, minimum, maximum);
    }
    return value;
  }

 private:
  std::string description_;
  NpyReader array_;
  std::vector<T> chunk_;
  uint64_t position_ = 0;
};

class ScipyMatrix {
 public:
  ScipyMatrix(const NpzFile& archive, std::string prefix, int64_t max_column_count,
              const ImportContext& context)
      : archive_(archive), prefix_(std::move(prefix)), context_(context) {
    MemberReader<int64_t> shape = open_member<int64_t>("shape");
    row_count_ = shape.read_value(1, kMaxNodeCount);
    column_count_ = shape.read_value(1, max_column_count);
  }

  uint32_t get_row_count() const { return row_count_; }
  uint32_t get_column_count() const { return column_count_; }

  void scan_entries(const std::function<void(std::span<const MatrixEntry>)>& visit_entries) const {
    const std::string format = read_format();
    const bool is_compressed = format != "coo";
    const int64_t major_count = format == "csc" ? column_count_ : row_count_;
    const int64_t minor_count = format == "csc" ? row_count_ : column_count_;
    MemberReader<float> values = open_member<float>("data");
    MemberReader<int64_t> majors = open_member<int64_t>(is_compressed ? "indptr" : "row");
    MemberReader<int64_t> minors = open_member<int64_t>(is_compressed ? "indices" : "col");
    const auto entry_count = static_cast<int64_t>(std::max(values.get_size(), minors.get_size()));
    int64_t major = -1;
    int64_t major_end = is_compressed ? majors.read_value(0, 0) : 0;
    std::vector<MatrixEntry> entries;
    for (int64_t index = 0; index < entry_count; ++index) {
      for (; is_compressed && index == major_end && major + 1 < major_count; ++major) {
        major_end = majors.read_value(major + 2 == major_count ? entry_count : major_end, entry_count);
      }
      MatrixEntry& entry = entries.emplace_back();
      entry.row = is_compressed ? major : majors.read_value(0, major_count - 1);
      entry.column = minors.read_value(0, minor_count - 1);
      entry.value = values.read_value();
      if (format == "csc") {
        std::swap(entry.row, entry.column);
      }
      if (entries.size() == kEntriesPerChunk || index + 1 == entry_count) {
        visit_entries(std::exchange(entries, {}));
      }
    }
  }

 private:
  template <typename T>
  MemberReader<T> open_member(std::string_view name) const {
    return {archive_, fmt::format("{}{}.npy", prefix_, name), context_};
  }

  // Published benchmarks omit the member, and are in CSR.
  std::string read_format() const {
    const std::string name = prefix_ + "format.npy";
    if (!archive_.has_member(name)) {
      return "csr";
    }
    // The text follows the header's line, in ASCII or UTF-32.
    std::string format = read_file(archive_.extract_member(name, name, context_));
    std::filesystem::remove(context_.output_directory / name);
    std::erase(format.erase(0, format.rfind('\n') + 1), '\0');
    if (format != "csr" && format != "csc" && format != "coo") {
      throw_error(ErrorCode::kInvalidArgument, "{} has the sparse format {}; convert it with tocsr()",
                  archive_.get_path().native(), quote_text(format));
    }
    return format;
  }

  const NpzFile& archive_;
  std::string prefix_;
  const ImportContext& context_;
  uint32_t row_count_ = 0;
  uint32_t column_count_ = 0;
};

void check_is_square(const std::filesystem::path& path, uint64_t row_count, uint64_t column_count) {
  if (row_count != column_count || row_count < 1 || row_count > kMaxNodeCount) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has {} rows and {} columns, expected a square adjacency matrix of 1 to {} nodes",
                path.native(), row_count, column_count, kMaxNodeCount);
  }
}

// In lower case.
std::string read_first_line(const std::filesystem::path& path) {
  std::string block;
  TextFile(path).read_block(block);
  return convert_to_lower_case(block.substr(0, block.find_first_of("\r\n")));
}

uint32_t parse_matrix_index(const Row& row, size_t column, uint64_t node_count) {
  const double index = parse_number(row.fields[column]).value_or(0);
  if (index < 1 || index > static_cast<double>(node_count) || index != std::trunc(index)) {
    row.throw_field_error(column, fmt::format("is not an index from 1 to {}", node_count));
  }
  return static_cast<uint32_t>(index) - 1;
}

}  // namespace

uint64_t import_sparse_adjacency(const NpzFile& archive, const std::string& prefix, ImportContext& context) {
  const ScipyMatrix matrix(archive, prefix, kMaxNodeCount, context);
  check_is_square(archive.get_path(), matrix.get_row_count(), matrix.get_column_count());
  AdjacencyWriter writer(context);
  matrix.scan_entries([&](std::span<const MatrixEntry> entries) {
    writer.append_entries(entries);
    context.report_file_progress(archive.get_path(),
                                 entries[0].row / static_cast<double>(matrix.get_row_count()));
  });
  writer.finish_files(context.findings);
  return matrix.get_row_count();
}

uint64_t import_sparse_features(const NpzFile& archive, const std::string& prefix, ImportContext& context) {
  const ScipyMatrix matrix(archive, prefix, kMaxFeatureCount, context);
  const auto visit_entries = [&](const auto& visit_entry) {
    matrix.scan_entries([&](std::span<const MatrixEntry> entries) {
      context.report_file_progress(archive.get_path(),
                                   entries[0].row / static_cast<double>(matrix.get_row_count()));
      std::ranges::for_each(entries, visit_entry);
    });
  };
  std::vector<uint32_t> entry_counts(matrix.get_row_count());
  visit_entries([&](const MatrixEntry& entry) { ++entry_counts[entry.row]; });
  NodeEntryWriter writer(context.output_directory / "features.npy", entry_counts, matrix.get_column_count(),
                         context);
  uint64_t position = 0;
  visit_entries([&](const MatrixEntry& entry) { writer.add_entry(entry, position++); });
  // Repeated entries add up, as in SciPy.
  writer.finish_file([](const MatrixEntry& entry, uint64_t /*position*/, float old_value) {
    return old_value + entry.value;
  });
  return matrix.get_row_count();
}

bool is_matrix_market_file(const std::filesystem::path& path) {
  return std::filesystem::is_regular_file(path) && !is_column_file(path) &&
         read_first_line(path).find("%matrixmarket") <= 1;
}

uint64_t import_matrix_market(const std::filesystem::path& path, ImportContext& context) {
  const std::string banner = read_first_line(path);
  std::string tag, object, layout, field, symmetry;
  std::istringstream(banner) >> tag >> object >> layout >> field >> symmetry;
  // The line of sizes has the position of a header.
  const Table table(path, {.delimiter = kWhitespaceDelimiter, .has_header = true});
  uint64_t node_count = 0, column_count = 0, entry_count = 0;
  std::istringstream sizes(table.get_layout().header_line);
  const bool has_values = field != "pattern";
  if (layout != "coordinate" || (symmetry != "general" && symmetry != "symmetric") ||
      !(sizes >> node_count >> column_count >> entry_count) ||
      table.get_column_count() != (has_values ? 3 : 2)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "{} is a Matrix Market file of the kind {} with {} columns; expected a line of three sizes and "
        "coordinate entries, general or symmetric, with pattern, integer or real values",
        path.native(), quote_text(banner), table.get_column_count());
  }
  check_is_square(path, node_count, column_count);
  const bool is_symmetric = symmetry == "symmetric";
  AdjacencyWriter writer(context);
  uint64_t row_count = 0;
  table.read_rows<std::vector<MatrixEntry>>(
      context,
      [&](const Row& row, std::vector<MatrixEntry>& entries) {
        entries.push_back({parse_matrix_index(row, 0, node_count), parse_matrix_index(row, 1, node_count),
                           has_values ? row.parse_finite_value(2) : 1});
      },
      [&](std::vector<MatrixEntry>& entries) {
        row_count += entries.size();
        for (size_t index = 0, count = is_symmetric ? entries.size() : 0; index < count; ++index) {
          if (const MatrixEntry entry = entries[index]; entry.row != entry.column) {
            entries.push_back({entry.column, entry.row, entry.value});
          }
        }
        writer.append_entries(entries);
      });
  if (row_count != entry_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} entries, but its line of sizes states {}",
                path.native(), row_count, entry_count);
  }
  writer.finish_files(context.findings);
  return node_count;
}

}  // namespace halograph
