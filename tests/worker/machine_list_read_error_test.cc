// A worker that cannot read its list of machines at its start must not report that it has none.
#include <gtest/gtest.h>

#include <climits>

#include "checkpoint/piece_writer.h"
#include "tests/checkpoint/faulty_file_system.h"
#include "tests/support/wait_until.h"
#include "worker/machine_list_store.h"

namespace halograph {
namespace {

TEST(MachineListReadErrorTest, ListSurvivesAFailedReadAtTheStart) {
  FaultyFileSystem file_system;
  proto::MachineList list;
  list.set_version(7);
  list.add_machines("machine-0");
  const EncodedPiece encoded = encode_piece("machines", 0, list.version(), list.SerializeAsString());
  file_system.create_directory("cluster");
  PieceWriter(file_system, "cluster", encoded.piece).write_encoded_piece(encoded);
  file_system.read_error_count = INT_MAX;
  const MachineListStore store(get_system_runtime(), file_system, "cluster");
  EXPECT_EQ(store.get_list(false).version(), 7);
  file_system.read_error_count = 0;
  EXPECT_TRUE(wait_until([&] { return store.get_list(true).machines_size() == 1; }));
}

}  // namespace
}  // namespace halograph
