// An open bug: a worker that cannot read its list of machines at its start reports that it has none.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "checkpoint/piece_writer.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "worker/machine_list_store.h"

namespace halograph {
namespace {

TEST(MachineListReadErrorTest, ExpectedFailureListSurvivesAFailedReadAtTheStart) {
  FaultyFileSystem file_system;
  proto::MachineList list;
  list.set_version(7);
  const EncodedPiece encoded = encode_piece("machines", 0, list.version(), list.SerializeAsString());
  file_system.create_directory("cluster");
  PieceWriter(file_system, "cluster", encoded.piece).write_encoded_piece(encoded);
  const auto load_version = [&] {
    return MachineListStore(get_system_runtime(), file_system, "cluster").get_list(false).version();
  };
  ASSERT_EQ(load_version(), 7);
  file_system.read_error_count = 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(load_version(), 7), "load_version");
}

}  // namespace
}  // namespace halograph
