#include "dataset/manifest_reader.h"

#include "dataset/format.h"

namespace halograph {

Bytes read_manifest_text(const ByteSource& source, const std::string& location) {
  Bytes text;
  try {
    text = source.read_small_file(kManifestFileName, kMaxManifestBytes);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) {
      throw;
    }
    throw_error(ErrorCode::kNotFound,
                "{} is not a dataset: it has no {}; create one with `halograph prepare`", location,
                kManifestFileName);
  }
  // A maintenance or login page with status 200 does not show that the dataset is damaged.
  if (is_http_url(location) && text.find("\"checksum\"") == Bytes::npos) {
    throw_error(ErrorCode::kNotFound, "the server of {} answers with another page than a dataset's {}",
                location, kManifestFileName);
  }
  return text;
}

std::string probe_remote_dataset(const std::string& location) {
  const std::unique_ptr<ByteSource> source = open_byte_source(location, {});
  const DatasetManifest manifest = parse_dataset_manifest(read_manifest_text(*source, location), location);
  char byte = 0;
  source->read_range({kShardTableFileName, 0, {&byte, 1}, /*content_checksum=*/"", [] {}});
  return manifest.info.checksum;
}

}  // namespace halograph
