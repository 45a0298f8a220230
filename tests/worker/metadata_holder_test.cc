#include "worker/metadata_holder.h"

#include <gtest/gtest.h>

#include <climits>

#include "common/checksum.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/support/wait_until.h"

namespace halograph {
namespace {

const std::filesystem::path kLogPath = "cluster/metadata.log";
constexpr size_t kMaxPartBytes = kMetadataPartBytes + 20'000;

// It sets "key" to `value`. Index 1 begins a copy, and any other continues the previous index.
proto::MetadataUpdate make_update(uint64_t index, const Bytes& value, uint64_t term = 5) {
  proto::MetadataUpdate update;
  update.mutable_end_position()->mutable_version()->set_term(term);
  if (index > 1) {
    *update.mutable_start_position() = update.end_position();
    update.mutable_start_position()->mutable_version()->set_index(index - 1);
  }
  update.mutable_end_position()->mutable_version()->set_index(index);
  *update.mutable_header()->mutable_version() = update.end_position().version();
  proto::MetadataEntry& entry = *update.add_entries();
  entry.set_key("key");
  entry.set_value(value);
  return update;
}

class MetadataHolderTest : public testing::Test {
 protected:
  Bytes read_value() {
    const MetadataFile file(file_system_, "cluster");
    return file.open_copy(file.read_version().value())->read_next_part().entries(0).value();
  }

  // Writes 2 MB in one record, as release 0.4.0 did, and then changes and deletes keys. Returns the contents.
  std::map<std::string, Bytes> write_large_copy() {
    std::map<std::string, Bytes> contents;
    Bytes data;
    ByteWriter writer(data);
    for (uint64_t version = 1; version <= 3; ++version) {
      proto::MetadataUpdate update = make_update(version, "");
      update.clear_entries();
      for (uint64_t index = 0; index < 200; index += version) {
        proto::MetadataEntry& entry = *update.add_entries();
        entry.set_key(std::to_string(index));
        entry.set_is_deleted(version == 3);
        if (entry.is_deleted()) {
          contents.erase(entry.key());
        } else {
          entry.set_value(contents[entry.key()] = fmt::format("{:10000}", index * version));
        }
      }
      const Bytes payload = update.SerializeAsString();
      writer.write_value<uint64_t>(payload.size());
      writer.write_value(compute_hash(payload));
      writer.write_bytes(payload);
    }
    file_.write_update(make_update(1, ""));
    file_system_.overwrite_file(kLogPath, data);
    return contents;
  }

  proto::MetadataPart fetch_part(uint64_t index) {
    proto::Directive directive;
    directive.mutable_metadata_part_request()->set_index(index);
    holder_->apply_directive(directive);
    proto::Heartbeat heartbeat;
    EXPECT_TRUE(wait_until([&] {
      holder_->take_changes(heartbeat);
      return heartbeat.has_metadata_part();
    }));
    return heartbeat.metadata_part();
  }

  std::map<std::string, Bytes> fetch_copy() {
    std::map<std::string, Bytes> contents;
    for (uint64_t index = 0; !HasFailure(); ++index) {
      const proto::MetadataPart part = fetch_part(index);
      EXPECT_EQ(part.index(), index);
      EXPECT_LT(part.ByteSizeLong(), kMaxPartBytes);
      for (const proto::MetadataEntry& entry : part.update().entries()) {
        EXPECT_TRUE(contents.emplace(entry.key(), entry.value()).second);
      }
      if (part.update().has_header()) {
        break;
      }
    }
    return contents;
  }

  void start_holder() {
    holder_.reset();
    holder_ = std::make_unique<MetadataHolder>(get_system_runtime(), file_system_, "cluster", [] {});
  }

  void send_update(const proto::MetadataUpdate& update, uint64_t promised_term = 5) {
    proto::Directive directive;
    directive.mutable_holder_list()->set_promised_term(promised_term);
    *directive.mutable_metadata_update() = update;
    holder_->apply_directive(directive);
  }

  bool wait_for_index(uint64_t index) {
    return wait_until([&] { return holder_->get_status().copy_header().version().index() == index; });
  }

  FaultyFileSystem file_system_;
  MetadataFile file_{file_system_, "cluster"};
  std::unique_ptr<MetadataHolder> holder_;
};

TEST_F(MetadataHolderTest, TruncatedOrDamagedRecordLeavesThePreviousVersion) {
  file_.write_update(make_update(1, "first"));
  const uint64_t first_byte_count = file_system_.get_file_size(kLogPath).value();
  file_.write_update(make_update(2, "second"));
  const Bytes data = file_system_.read_durable_file(kLogPath).value();
  EXPECT_EQ(read_value(), "second");
  for (size_t offset = 0; offset < data.size(); ++offset) {
    Bytes damaged_data = data;
    damaged_data[offset] ^= 1;
    for (const Bytes& contents : {damaged_data, data.substr(0, offset)}) {
      file_system_.overwrite_file(kLogPath, contents);
      if (offset < first_byte_count) {
        EXPECT_THROW(read_value(), Error) << offset;
      } else {
        EXPECT_EQ(read_value(), "first") << offset;
      }
    }
  }
}

TEST_F(MetadataHolderTest, PartsWithoutAHeaderChangeNothing) {
  file_.write_update(make_update(1, "first"));
  for (const uint64_t index : {2, 1}) {
    proto::MetadataUpdate part = make_update(index, "partial");
    part.clear_header();
    file_.write_update(part);
    EXPECT_EQ(read_value(), "first");
  }
}

TEST_F(MetadataHolderTest, FileDoesNotGrowWithTheNumberOfChanges) {
  for (uint64_t index = 1; index <= 1000; ++index) {
    file_.write_update(make_update(index, fmt::format("{:10000}", index)));
    ASSERT_LT(file_system_.get_file_size(kLogPath).value(), 400'000);
  }
  EXPECT_EQ(std::stoi(read_value()), 1000);
}

TEST_F(MetadataHolderTest, CopyIsSentInBoundedParts) {
  const std::map<std::string, Bytes> contents = write_large_copy();
  start_holder();
  EXPECT_TRUE(fetch_copy() == contents);
}

TEST_F(MetadataHolderTest, TransferContinuesAtTheLatestPartOrElseBeginsAgain) {
  write_large_copy();
  start_holder();
  EXPECT_EQ(fetch_part(3).index(), 0);
  const Bytes part = fetch_part(1).SerializeAsString();
  EXPECT_TRUE(fetch_part(1).SerializeAsString() == part);
  EXPECT_EQ(fetch_part(2).index(), 2);
  EXPECT_EQ(fetch_part(1).index(), 0);
}

TEST_F(MetadataHolderTest, CopyAndUpdatesAreWrittenInBoundedRecords) {
  std::map<std::string, Bytes> contents = write_large_copy();
  proto::MetadataUpdate update = make_update(4, contents["key"] = "value");
  for (int index = 0; index < 100; ++index) {
    proto::MetadataEntry& entry = *update.add_entries();
    entry.set_key(fmt::format("new-{}", index));
    entry.set_value(contents[entry.key()] = Bytes(10'000, 'x'));
  }
  MetadataFile(file_system_, "cluster").write_update(update);
  const uint64_t byte_count = file_system_.get_file_size(kLogPath).value();
  MetadataRecordReader records(file_system_, kLogPath, byte_count);
  while (const std::optional<proto::MetadataUpdate> record = records.read_record()) {
    EXPECT_LT(record->ByteSizeLong(), kMaxPartBytes);
  }
  EXPECT_EQ(records.get_offset(), byte_count);
  start_holder();
  EXPECT_TRUE(fetch_copy() == contents);
}

TEST_F(MetadataHolderTest, CopyThatBeginsWithAnEmptyRecordIsDamaged) {
  file_.write_update(make_update(1, "first"));
  Bytes data;
  ByteWriter writer(data);
  writer.write_value<uint64_t>(0);
  writer.write_value(compute_hash(""));
  file_system_.overwrite_file(kLogPath, data + file_system_.read_durable_file(kLogPath).value());
  start_holder();
  EXPECT_TRUE(holder_->get_status().has_damaged_file());
}

TEST_F(MetadataHolderTest, FailedAllocationIsReported) {
  file_system_.before_creation = [](const std::filesystem::path& path) {
    if (path.extension() == ".new") {
      throw std::bad_alloc();
    }
  };
  start_holder();
  send_update(make_update(1, "first"));
  EXPECT_TRUE(wait_until([&] { return holder_->get_status().failure_count() == 1; }));
}

TEST_F(MetadataHolderTest, CopyIsContinuousOnlyOnceThisProcessHasUpdatedIt) {
  file_.write_update(make_update(1, "first"));
  start_holder();
  EXPECT_EQ(holder_->get_status().copy_header().version().index(), 1);
  EXPECT_FALSE(holder_->get_status().is_continuous());
  send_update(make_update(2, "second"));
  ASSERT_TRUE(wait_for_index(2));
  EXPECT_TRUE(holder_->get_status().is_continuous());
}

TEST_F(MetadataHolderTest, UpdateBelowThePromisedTermIsIgnored) {
  file_.write_update(make_update(1, "first"));
  start_holder();
  send_update(make_update(2, "second"), /*promised_term=*/6);
  ASSERT_TRUE(wait_until([&] { return holder_->get_status().has_holder_list(); }));
  start_holder();
  EXPECT_EQ(holder_->get_status().holder_list().promised_term(), 6);
  EXPECT_EQ(read_value(), "first");
}

TEST_F(MetadataHolderTest, FailedReadAtTheStartIsReportedAndRepeated) {
  file_.write_update(make_update(1, "first"));
  file_system_.read_error_count = INT_MAX;
  start_holder();
  EXPECT_TRUE(holder_->get_status().has_unreadable_file());
  file_system_.read_error_count = 0;
  EXPECT_TRUE(wait_for_index(1));
}

TEST_F(MetadataHolderTest, UpdateOfARemovedFileIsNotAcknowledged) {
  start_holder();
  send_update(make_update(1, "first"));
  ASSERT_TRUE(wait_for_index(1));
  file_system_.remove_path(kLogPath);
  send_update(make_update(2, "second"));
  ASSERT_TRUE(wait_until([&] { return holder_->get_status().failure_count() == 1; }));
  EXPECT_EQ(holder_->get_status().copy_header().version().index(), 1);
  EXPECT_FALSE(holder_->get_status().has_position() || holder_->get_status().is_continuous());
}

}  // namespace
}  // namespace halograph
