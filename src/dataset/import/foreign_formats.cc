#include "dataset/import/foreign_formats.h"

#include "common/error.h"

namespace halograph {
namespace {

struct ForeignFormat {
  std::string_view signature;
  std::string_view name;
  std::string_view remedy;
  size_t offset = 0;
};

constexpr std::string_view kDecompress = "decompress or extract it first, because only gzip is read directly";
constexpr std::string_view kExport = "export its nodes and edges as CSV tables or NumPy arrays";

constexpr ForeignFormat kForeignFormats[] = {
    {"PK\x03\x04", "a ZIP archive or an Excel workbook", "extract the archive, or save the sheet as CSV"},
    {"1AY&SY", "a bzip2 file", kDecompress, 4},
    {"\3757zXZ", "an xz file", kDecompress},
    {"\x28\xb5\x2f\xfd", "a Zstandard file", kDecompress},
    {"\x04\x22\x4d\x18", "an LZ4 file", kDecompress},
    {"7z\xbc\xaf", "a 7-Zip archive", kDecompress},
    {{"ustar\0", 6}, "a tar archive", kDecompress, 257},
    {{"ustar  \0", 8}, "a tar archive", kDecompress, 257},
    {"PAR1\x15", "a Parquet file", "import it with prepare_parquet of the halograph Python package"},
    {"\x93NUMPY", "a NumPy array", "name an array of edges edge_index.npy, with features.npy beside it"},
    {"\x89HDF", "an HDF5 file", kExport},
    {"MATLAB 5.0", "a MATLAB file", kExport},
    {"\x80", "a Python pickle", kExport},
    {"<?xml", "an XML file, such as GraphML or GEXF", kExport},
    {"<graphml", "a GraphML file", kExport},
    {"<gexf", "a GEXF file", kExport},
    {"{\"", "a JSON file", kExport},
    {"{\n", "a JSON file", kExport},
    {"graph [", "a GML file", kExport},
    {"graph\n[", "a GML file", kExport},
    {"Creator \"", "a GML file", kExport},
    {"digraph ", "a Graphviz file", kExport},
    {"graph {", "a Graphviz file", kExport},
    {"*Vertices", "a Pajek file", kExport},
    {"*vertices", "a Pajek file", kExport},
};

}  // namespace

void check_no_foreign_format(const std::filesystem::path& path, std::string_view first_bytes) {
  for (const ForeignFormat& format : kForeignFormats) {
    if (first_bytes.size() > format.offset &&
        first_bytes.substr(format.offset).starts_with(format.signature)) {
      throw_error(ErrorCode::kInvalidArgument, "{} is {}; {}", path.native(), format.name, format.remedy);
    }
  }
}

}  // namespace halograph
